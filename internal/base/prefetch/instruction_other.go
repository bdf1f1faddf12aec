//go:build !amd64 && !arm64

package prefetch

func prefetchLines([]uintptr) {}

func prefetchRange(_, _ uintptr) {}

func prefetchRangeForWrite(_, _ uintptr) {}
