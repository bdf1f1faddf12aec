package parallelism

import "golang.org/x/sys/unix"

// getAllowedCPUs returns a predicate for the indexes of the CPUs on which the process may run.
func getAllowedCPUs() func(index int) bool {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // After an error it has no CPU.
	return allowed.IsSet
}
