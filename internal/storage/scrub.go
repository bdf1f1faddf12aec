package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"
)

const (
	// A scrub reads its first scrubBurstBytes at full speed, and the rest at a
	// rate that leaves the disk to the log.
	scrubBurstBytes     = 8 << 30
	scrubBytesPerSecond = 64 << 20
	scrubStepBytes      = 1 << 20
)

// Scrub verifies the checksums of the whole store, and reports damage as any
// read does, through Options.OnFailure. Without it, damage to data that is not
// read stays hidden until a peer is rebuilt from this disk, and then the cell has
// two bad disks at once. It must return before Close is called.
func (d *Disk) Scrub(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes)
	levels, err := d.store.database.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if err := limiter.WaitN(ctx, int(table.Size)); err != nil {
			return err
		}
		name := fmt.Sprintf("%s.sst", table.BackingSSTNum)
		// A compaction may have deleted the table since it was listed.
		if err := d.verifyTable(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			if err = classifyPebbleError(fmt.Errorf("%s: %w", name, err)); errors.Is(err, ErrCorrupt) {
				d.store.failure.report(err)
			}
			return err
		}
	}
	// Only a scan reaches the values in blob files.
	var waitError error
	unpacedBytes := 0
	err = d.store.Scan(nil, nil, func(key, value []byte) bool {
		if unpacedBytes += len(key) + len(value); unpacedBytes >= scrubStepBytes {
			waitError, unpacedBytes = limiter.WaitN(ctx, unpacedBytes), 0
		}
		return waitError == nil
	})
	return errors.Join(err, waitError)
}

// verifyTable covers the filters and shadowed keys, which a scan can skip.
func (d *Disk) verifyTable(ctx context.Context, name string) error {
	file, err := d.options.FileSystem.Open(d.options.FileSystem.PathJoin(d.getPath(storeName), name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, d.store.readerOptions)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
