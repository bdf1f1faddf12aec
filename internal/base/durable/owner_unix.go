//go:build unix

package durable

import (
	"io/fs"
	"os"
	"syscall"
)

// copyOwner ignores errors, because only root may set the owner, and only a member the group.
func copyOwner(path string, template fs.FileInfo) {
	if status, isKnown := template.Sys().(*syscall.Stat_t); isKnown && os.Lchown(path, int(status.Uid), int(status.Gid)) != nil {
		_ = os.Lchown(path, -1, int(status.Gid))
	}
}
