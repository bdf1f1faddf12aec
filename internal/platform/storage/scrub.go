package storage

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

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
	scrubConcurrency    = 2
)

// Scrub reads the whole store from the device, verifies its checksums, and reports damage as any
// read does, through Options.OnFailure. Without it, damage to data that is not
// read stays hidden until a peer is rebuilt from this disk, and then the cell has
// two bad disks at once. It must return before Close is called.
func (d *Disk) Scrub(ctx context.Context) error { return d.ScrubExcept(ctx, nil) }

// IsScrubPaced reports whether the store is too large for Scrub to read it at full speed.
func (d *Disk) IsScrubPaced() bool { return d.GetStoreSizeBytes() > scrubBurstBytes }

// ScrubExcept is Scrub without the tables whose keys are all in skipped, and the blob files that only those need.
func (d *Disk) ScrubExcept(ctx context.Context, skipped kv.Ranges) error {
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes)
	files, err := d.store.listDataFiles(skipped)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scrubConcurrency)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		group.Go(func() error {
			if err := limiter.WaitN(ctx, int(min(files[name], scrubBurstBytes))); err != nil {
				return err
			}
			return d.scrubFile(name)
		})
	}
	return group.Wait()
}

// listDataFiles maps the names of the tables that have a key outside skipped, and of their blob files, to their sizes.
func (s *pebbleStore) listDataFiles(skipped kv.Ranges) (map[string]uint64, error) {
	for {
		// An iterator keeps the version that is current at its creation from being released.
		version := s.database.DebugCurrentVersion()
		iterator, err := s.database.NewIter(nil)
		if err != nil {
			return nil, err
		} else if version != s.database.DebugCurrentVersion() {
			if err := iterator.Close(); err != nil {
				return nil, err
			}
			continue
		}
		files, neededBlobs := map[string]uint64{}, map[uint64]bool{}
		for _, level := range version.Levels {
			for table := range level.All() {
				keys := kv.Range{Lower: table.Smallest().UserKey, Upper: append(bytes.Clone(table.Largest().UserKey), 0)}
				if len(kv.Ranges{keys}.Subtract(skipped...)) == 0 {
					continue
				}
				files[table.TableBacking.DiskFileNum.String()+tableSuffix] = table.TableBacking.Size
				for _, reference := range table.BlobReferences {
					neededBlobs[uint64(reference.FileID)] = true
				}
			}
		}
		for file := range version.BlobFiles.All() {
			if neededBlobs[uint64(file.FileID)] {
				files[file.Physical.FileNum.String()+blobSuffix] = file.Physical.Size
			}
		}
		return files, iterator.Close()
	}
}

func (d *Disk) scrubFile(name string) error {
	err := d.verifyFileOnDevice(name)
	if errors.Is(err, fs.ErrNotExist) {
		// A compaction may have deleted the file since it was listed.
		files, listError := d.store.listDataFiles(nil)
		if _, isNeeded := files[name]; !isNeeded {
			return listError
		}
	}
	return d.store.checkError(classifyFileError(name, err))
}

// verifyFileOnDevice uses no cache of Pebble or of the kernel, which may have an intact copy of a damaged block.
func (d *Disk) verifyFileOnDevice(name string) error {
	fileSystem := d.options.FileSystem
	file, err := fileSystem.Open(fileSystem.PathJoin(d.getPath(storeName), name))
	if err != nil {
		return err
	}
	if err = evictCachedPages(file); err == nil && strings.HasSuffix(name, blobSuffix) {
		err = readBlobFile(file, verifyBlobBlocks)
	} else if err == nil {
		err = d.verifyTable(d.store, name)
	}
	return errors.Join(err, file.Close())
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
