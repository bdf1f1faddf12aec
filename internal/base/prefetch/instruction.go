//go:build amd64 || arm64

package prefetch

//go:noescape
func prefetchLines(addresses []uintptr)

//go:noescape
func prefetchRange(start, sizeBytes uintptr)

//go:noescape
func prefetchRangeForWrite(start, sizeBytes uintptr)
