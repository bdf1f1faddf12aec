//go:build !linux

package parallelism

func getAllowedCPUs() func(index int) bool { return func(int) bool { return true } }
