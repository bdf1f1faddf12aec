package storage_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sulvane/sunreach/internal/platform/storage"
)

// An unreadable sector returns EIO, not wrong bytes. The scrub exists to find
// such damage while the cell's other disks are good.
func TestScrubReportsUnreadableFile(t *testing.T) {
	for _, suffix := range []string{".sst", ".blob"} {
		t.Run(suffix, func(t *testing.T) {
			var isUnreadable, hasReportedFailure atomic.Bool
			options := getOptions(errorfs.Wrap(newPopulatedFileSystem(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, suffix) {
					return syscall.EIO
				}
				return nil
			})))
			options.OnFailure = func(error) { hasReportedFailure.Store(true) }
			disk, err := storage.Open(dataDirectory, options)
			requireNoError(t, err)
			time.Sleep(200 * time.Millisecond) // Pebble reads each table's properties in the background after Open.
			isUnreadable.Store(true)
			scrubError := disk.Scrub(t.Context())
			if !hasReportedFailure.Load() {
				t.Errorf("Scrub returned %q and OnFailure was not called; expected a failure, so that the node does not become ready", scrubError)
			}
			requireNoError(t, disk.Close())
		})
	}
}
