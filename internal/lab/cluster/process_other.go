//go:build !linux

package cluster

import (
	"fmt"
	"os/exec"
)

// startBoundToThread starts command in the caller's process group, so that the
// terminal's signals end it too. Only Linux can bind its lifetime to the parent's.
func startBoundToThread(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return fmt.Errorf("pinning to CPUs %v needs Linux", cpus)
	}
	return command.Start()
}
