// Package durabletest tells which files a power loss would lose.
package durabletest

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/sulvane/sunreach/internal/base/durable"
)

// Recorder has the state of each file and directory at each of its syncs.
type Recorder struct {
	mutex sync.Mutex
	// files has the synced files, and entries the children of the synced directories.
	files, entries []fs.FileInfo
}

// Record records the syncs of package durable until the test ends. The test must not be parallel.
func Record(t testing.TB) *Recorder {
	recorder := &Recorder{}
	observe := recorder.addSync
	durable.SyncObserver.Store(&observe)
	t.Cleanup(func() { durable.SyncObserver.Store(nil) })
	return recorder
}

func (r *Recorder) addSync(file *os.File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if information, err := file.Stat(); err == nil && !information.IsDir() {
		r.files = append(r.files, information)
		return
	}
	children, _ := os.ReadDir(file.Name()) // An unrecorded child counts as lost.
	for _, child := range children {
		if information, err := child.Info(); err == nil {
			r.entries = append(r.entries, information)
		}
	}
}

// IsDurable reports whether path has its current name and contents after a power loss.
func (r *Recorder) IsDurable(path string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, err := os.Stat(path)
	if err != nil {
		return false
	}
	hasName := func(synced fs.FileInfo) bool { return os.SameFile(synced, current) && synced.Name() == current.Name() }
	hasContents := func(synced fs.FileInfo) bool {
		return os.SameFile(synced, current) && synced.Size() == current.Size() && synced.ModTime().Equal(current.ModTime())
	}
	return slices.ContainsFunc(r.entries, hasName) && (current.IsDir() || slices.ContainsFunc(r.files, hasContents))
}

// CheckTree fails the test unless root has a file, and everything below root is durable.
func (r *Recorder) CheckTree(t testing.TB, root string) {
	t.Helper()
	fileCount := 0
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		if !entry.IsDir() {
			fileCount++
		}
		if !r.IsDurable(path) {
			t.Errorf("a power loss would lose %s", path)
		}
		return nil
	})
	if err != nil || fileCount == 0 {
		t.Errorf("%s has file_count=%d and error=%v; expected files", root, fileCount, err)
	}
}
