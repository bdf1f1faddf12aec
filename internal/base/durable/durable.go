// Package durable writes files and directories that survive a power loss. A
// file is durable once both it and the directory that names it are synced.
//
// A node's log and store do the same through their own file system interface,
// which the simulator replaces.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"

	"github.com/google/renameio/v2/maybe"
)

// SyncObserver is called after each sync, once package durabletest has set it.
var SyncObserver atomic.Pointer[func(file *os.File)]

// A scheme has two characters at least, so that a Windows drive is not one.
var urlPattern = regexp.MustCompile(`^\s*[A-Za-z][A-Za-z0-9+.-]+://`)

// CheckLocalPath refuses a URL, which the operating system would take for a relative path.
func CheckLocalPath(field, path string) error {
	if urlPattern.MatchString(path) {
		return fmt.Errorf("%s=%q is a URL, but must be a local path; to use remote storage, mount it or copy the files", field, path)
	}
	return nil
}

// WriteFile replaces the file at path. The replacement is atomic, except on Windows.
func WriteFile(path string, content []byte, permissions fs.FileMode) error {
	if err := maybe.WriteFile(path, content, permissions); err != nil {
		return err
	}
	return Sync(path)
}

// CreateDirectory creates a directory and its missing parents, for their owner only.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(filepath.Dir(path)); errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		if err := CreateDirectory(filepath.Dir(path)); err != nil {
			return err
		}
	} else if information, err := os.Stat(path); err == nil && information.IsDir() {
		return nil
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return Sync(path)
}

// Rename renames a file or directory whose contents are durable.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return Sync(newPath)
}

// Sync makes the file or directory at path durable, with its name. It does nothing
// on Windows, which cannot sync a directory, and where only the client is supported.
func Sync(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	for _, synced := range [...]string{path, filepath.Dir(path)} {
		file, err := os.Open(synced)
		if err != nil {
			return err
		}
		if err := errors.Join(syncFile(file), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// SyncOutput makes an inherited descriptor, such as standard output, durable if it is a
// regular file. A shell may just have created it, so its directory is synced if it can be read.
func SyncOutput(output *os.File) error {
	information, err := output.Stat()
	if err != nil || !information.Mode().IsRegular() {
		return err
	}
	if err := syncFile(output); err != nil {
		return err
	}
	if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", output.Fd())); err == nil {
		if err := Sync(path); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func syncFile(file *os.File) error {
	err := file.Sync()
	if observe := SyncObserver.Load(); observe != nil && err == nil {
		(*observe)(file)
	}
	return err
}
