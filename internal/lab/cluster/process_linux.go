package cluster

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// nodeNiceness keeps the WAN emulator and a load generator on schedule while the nodes fill the machine.
const nodeNiceness = 5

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
	// The process inherits the thread's priority. It may be lower than this already.
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nodeNiceness)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command.Start()
}
