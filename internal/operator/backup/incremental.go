package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// LedgerFile describes a file with consecutive pages of a shard's ledger, which later
// backups share as a hard link. One that was a shard file of fullFormatVersion has other records too.
type LedgerFile struct {
	// LastSequence ends the file's last page.
	LastSequence uint64 `toml:"last_sequence"`
	FileSummary
}

func getLedgerPath(directory string, shard topology.ShardID, file LedgerFile) string {
	return filepath.Join(directory, fmt.Sprintf("%s.ledger-%d.zst", shard, file.LastSequence))
}

// baseShard is what a new backup can reuse of one shard.
type baseShard struct {
	appliedIndex uint64
	files        []LedgerFile
	paths        []string
	pages        ledger.PageSummary
}

// listBaseShards checks that a backup of world can continue b, and that b is intact.
func (b *Backup) listBaseShards(ctx context.Context, world *topology.World) (map[topology.ShardID]baseShard, error) {
	if world.Epoch != b.World.Epoch {
		return nil, fmt.Errorf("base %q is a backup of epoch=%d, but the world has epoch=%d; take a backup without a base", b.directory, b.World.Epoch, world.Epoch)
	}
	summaries := make([]ledger.PageSummary, len(b.Shards))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range b.Shards {
		readers.Go(func() (err error) {
			summaries[index], err = b.readRecords(file, func(_, _ []byte) error { return ctx.Err() })
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, fmt.Errorf("read the base: %w", err)
	}
	shards := map[topology.ShardID]baseShard{}
	for index, file := range b.Shards {
		shard := baseShard{appliedIndex: file.AppliedIndex, files: file.LedgerFiles, pages: summaries[index]}
		for _, part := range file.LedgerFiles {
			shard.paths = append(shard.paths, getLedgerPath(b.directory, file.Shard, part))
		}
		if b.FormatVersion == fullFormatVersion {
			shard.files, shard.paths = []LedgerFile{{shard.pages.LastSequence, file.FileSummary}}, []string{getShardPath(b.directory, file.Shard)}
		}
		shards[file.Shard] = shard
	}
	return shards, nil
}

// writeIncrement is write, except that the pages after those of base get a file of
// their own, and that the files of base are linked unless the shard has pruned all their pages.
func (f *ShardFile) writeIncrement(directory string, base baseShard, readRecords recordSource) error {
	if f.AppliedIndex < base.appliedIndex {
		return fmt.Errorf("the base has applied_index=%d, which is later than the shard's %d", base.appliedIndex, f.AppliedIndex)
	}
	var added LedgerFile
	addedPath := getLedgerPath(directory, f.Shard, added)
	addedPages := base.pages.StartIncrement()
	err := added.write(addedPath, func(addPage func(key, value []byte) error) error {
		return f.write(directory, func(addRecord func(key, value []byte) error) error {
			return readRecords(func(key, value []byte) error {
				if end := ledger.GetPageEnd(key); end > base.pages.LastSequence {
					return errors.Join(addedPages.AddRecord(key, value), addPage(key, value))
				} else if end != 0 {
					return nil
				}
				return errors.Join(addedPages.AddRecord(key, value), addRecord(key, value))
			})
		})
	})
	if err != nil {
		return err
	}
	f.FirstSequence, added.LastSequence = max(addedPages.GetFirstSequence(), 1), addedPages.LastSequence
	// A shard that has lost entries can have the same epoch and a later index, but other pages.
	if err := addedPages.CheckChecksum(); err != nil && base.pages.LastSequence >= f.FirstSequence {
		return fmt.Errorf("the shard's ledger does not continue that of the base: %w; take a backup without a base", err)
	}
	files, paths := append(slices.Clone(base.files), added), append(slices.Clone(base.paths), addedPath)
	for index, file := range files {
		if file.LastSequence >= f.FirstSequence {
			addFile := linkLedgerFile
			if paths[index] == addedPath {
				addFile = durable.Rename // A backup without a base needs no hard links.
			}
			if err := addFile(paths[index], getLedgerPath(directory, f.Shard, file)); err != nil {
				return err
			}
			f.LedgerFiles = append(f.LedgerFiles, file)
		}
	}
	return os.RemoveAll(addedPath)
}

// linkLedgerFile leaves the sync of the directory to the manifest's write.
func linkLedgerFile(source, target string) error {
	if err := os.Link(source, target); err != nil {
		return fmt.Errorf("the base must be on the same file system, which must support hard links: %w", err)
	}
	return nil
}

// read passes the shard's records to visit in key order. visit may keep them. Checksums
// are compared last, so the caller discards the records on an error.
func (f *ShardFile) read(directory string, visit func(key, value []byte) error) error {
	unread, pageKeys := f.LedgerFiles, ledger.GetPageKeys(0)
	// The records of the state follow the ledger, and every shard has some.
	return f.FileSummary.read(getShardPath(directory, f.Shard), func(key, value []byte) error {
		for ; len(unread) > 0 && bytes.Compare(key, pageKeys.Lower) > 0; unread = unread[1:] {
			err := unread[0].read(getLedgerPath(directory, f.Shard, unread[0]), func(key, page []byte) error {
				if end := ledger.GetPageEnd(key); end == 0 || end < f.FirstSequence {
					return nil
				}
				return visit(key, page)
			})
			if err != nil {
				return err
			}
		}
		return visit(key, value)
	})
}
