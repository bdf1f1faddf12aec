//go:build unix

package objectstore_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

func TestEmptyMountPointIsNeitherWrittenNorReadAsEmpty(t *testing.T) {
	location := t.TempDir()
	store := openStore(t, objectstore.Config{Location: location})
	_, getErr := store.Get(t.Context(), "a/log/1")
	_, listErr := listNames(t, store, "a/log", "")
	for operation, err := range map[string]error{"Put": store.Put(t.Context(), "a/log/1", nil), "Get": getErr, "List": listErr} {
		if !errors.Is(err, objectstore.ErrNoRoot) {
			t.Errorf("%s = %v, expected %v", operation, err, objectstore.ErrNoRoot)
		}
	}
	if entries, _ := os.ReadDir(location); len(entries) > 0 {
		t.Errorf("the mount point has %v", entries)
	}
}

func TestObjectsGetTheAccessOfTheLocation(t *testing.T) {
	for _, mode := range []fs.FileMode{0o700, 0o770 | fs.ModeSetgid, 0o777} {
		location, ownerID := t.TempDir(), os.Geteuid()
		if ownerID == 0 {
			ownerID = 65532
		}
		store := openStore(t, objectstore.Config{Location: location})
		if err := errors.Join(os.Chown(location, ownerID, -1), os.Chmod(location, mode), store.CreateRoot(t.Context(), "a"), store.Put(t.Context(), "a/log/1", nil)); err != nil {
			t.Fatal(err)
		}
		for name, expected := range map[string]fs.FileMode{"a": mode | fs.ModeDir, "a/log": mode | fs.ModeDir, "a/log/1": mode & 0o666} {
			information, err := os.Stat(filepath.Join(location, name))
			if err != nil {
				t.Fatal(err)
			}
			if actualID := int(information.Sys().(*syscall.Stat_t).Uid); information.Mode() != expected || actualID != ownerID {
				t.Errorf("%s has mode=%v and owner=%d, expected %v and %d", name, information.Mode(), actualID, expected, ownerID)
			}
		}
	}
}

func TestHungReadEndsWithItsContext(t *testing.T) {
	location := t.TempDir()
	store, path := openStore(t, objectstore.Config{Location: location}), filepath.Join(location, "a", "1")
	if err := errors.Join(store.CreateRoot(t.Context(), "a"), syscall.Mkfifo(path, 0o600)); err != nil {
		t.Fatal(err)
	}
	// The read blocks until this writer is closed.
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := store.Get(ctx, "a/1"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Get = %v, expected %v", err, context.DeadlineExceeded)
	}
}
