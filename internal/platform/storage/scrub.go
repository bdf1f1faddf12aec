package storage

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const (
	// A scrub reads its first scrubBurstBytes at full speed, and the rest at a
	// rate that leaves the disk to the log.
	scrubBurstBytes     = 8 << 30
	scrubBytesPerSecond = 64 << 20
	scrubStepBytes      = 1 << 20
	scrubConcurrency    = 2
)

// Scrub verifies the checksums of the whole store, and reports damage as any
// read does, through Options.OnFailure. Without it, damage to data that is not
// read stays hidden until a peer is rebuilt from this disk, and then the cell has
// two bad disks at once. It must return before Close is called.
func (d *Disk) Scrub(ctx context.Context) error { return d.ScrubExcept(ctx, nil) }

// IsScrubPaced reports whether the store is too large for Scrub to read it at full speed.
func (d *Disk) IsScrubPaced() bool { return d.GetStoreSizeBytes() > scrubBurstBytes }

// ScrubExcept is Scrub without the tables whose keys are all in skipped.
func (d *Disk) ScrubExcept(ctx context.Context, skipped kv.Ranges) error {
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes)
	levels, err := d.store.database.SSTables()
	if err != nil {
		return err
	}
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int {
		return bytes.Compare(left.Smallest.UserKey, right.Smallest.UserKey)
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scrubConcurrency)
	// scannedEnd is the end of the keys whose values have a task.
	var scannedEnd []byte
	for _, table := range tables {
		upper := append(bytes.Clone(table.Largest.UserKey), 0)
		if len(kv.Ranges{{Lower: table.Smallest.UserKey, Upper: upper}}.Subtract(skipped...)) == 0 {
			continue
		}
		group.Go(func() error { return d.scrubTable(ctx, limiter, &table) })
		lower := slices.MaxFunc([][]byte{table.Smallest.UserKey, scannedEnd}, bytes.Compare)
		if len(table.GetBlobReferenceFiles()) > 0 && bytes.Compare(lower, upper) < 0 {
			scannedEnd = upper
			group.Go(func() error { return d.scrubValues(ctx, limiter, lower, upper) })
		}
	}
	return group.Wait()
}

func (d *Disk) scrubTable(ctx context.Context, limiter *rate.Limiter, table *pebble.SSTableInfo) error {
	if err := limiter.WaitN(ctx, int(table.Size)); err != nil {
		return err
	}
	name := table.BackingSSTNum.String() + tableSuffix
	// A compaction may have deleted the table since it was listed.
	if err := d.verifyTable(d.store, name); err != nil && !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		return d.store.checkError(classifyFileError(name, err))
	}
	return ctx.Err()
}

// scrubValues reads the keys in [lower, upper), because only a scan reaches the
// values in blob files.
func (d *Disk) scrubValues(ctx context.Context, limiter *rate.Limiter, lower, upper []byte) error {
	var waitError error
	unpacedBytes := 0
	err := d.store.Scan(lower, upper, func(key, value []byte) bool {
		if unpacedBytes += len(key) + len(value); unpacedBytes >= scrubStepBytes {
			waitError, unpacedBytes = limiter.WaitN(ctx, unpacedBytes), 0
		}
		return waitError == nil
	})
	return errors.Join(err, waitError, limiter.WaitN(ctx, unpacedBytes))
}

// verifyTable covers the filters and shadowed keys, which a scan can skip.
func (d *Disk) verifyTable(store *pebbleStore, name string) error {
	fileSystem := d.options.FileSystem
	return readTable(fileSystem, fileSystem.PathJoin(d.getPath(storeName), name), store.readerOptions, (*sstable.Reader).ValidateBlockChecksums)
}

func readTable(fileSystem vfs.FS, path string, options sstable.ReaderOptions, read func(*sstable.Reader) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(reader), reader.Close())
}
