package node

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

func TestStoreIsNotTrustedWhileItsScrubFails(t *testing.T) {
	var lacksDescriptors atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if lacksDescriptors.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EMFILE
		}
		return nil
	}))
	disk, err := storage.Open("data", storage.Options{FileSystem: fileSystem})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	var batch kv.Batch
	batch.Set([]byte("state"), []byte("value"))
	if err := errors.Join(disk.Store.Write([]byte{0, 0, 0, 1}, &batch), disk.Store.Flush()); err != nil {
		t.Fatal(err)
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		n := &Node{logger: slog.New(slog.DiscardHandler)}
		lacksDescriptors.Store(true)
		defer n.startScrubbing(disk)()
		for _, expected := range []bool{false, true} {
			time.Sleep(time.Minute)
			if synctest.Wait(); n.isStoreTrusted.Load() != expected || n.isStoreScrubbed.Load() != expected {
				t.Errorf("isStoreTrusted=%t and isStoreScrubbed=%t, expected %t", n.isStoreTrusted.Load(), n.isStoreScrubbed.Load(), expected)
			}
			lacksDescriptors.Store(false)
		}
	})
}
