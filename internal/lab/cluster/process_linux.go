package cluster

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// startBoundToThread starts command so that the kernel kills it when the
// calling thread ends. Its own process group keeps the terminal's Ctrl-C from it.
func startBoundToThread(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		var affinity unix.CPUSet
		for _, cpu := range cpus {
			affinity.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &affinity); err != nil {
			return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command.Start()
}
