//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// evictCachedPages does nothing, because only Linux has POSIX_FADV_DONTNEED among the supported systems.
func evictCachedPages(vfs.File) error { return nil }

func startWriteback(vfs.File, int64, int64) error { return nil }
