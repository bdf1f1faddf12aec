package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// LedgerFile describes a file with consecutive pages of a shard's ledger, which later
// backups share as a hard link. One that was a full backup's shard file has other records too.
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
}

func (s baseShard) getLastSequence() uint64 {
	if len(s.files) == 0 {
		return 0
	}
	return s.files[len(s.files)-1].LastSequence
}

// listBaseShards checks that a backup of world can continue b.
func (b *Backup) listBaseShards(world *topology.World) (map[topology.ShardID]baseShard, error) {
	if world.Epoch != b.World.Epoch {
		return nil, fmt.Errorf("base %q is a backup of epoch=%d, but the world has epoch=%d; take a backup without a base", b.directory, b.World.Epoch, world.Epoch)
	}
	if version := world.GetClusterVersion(); version < format.Version2 {
		return nil, fmt.Errorf("a backup with a base needs cluster version %d, but the world has version %d", format.Version2, version)
	}
	shards := map[topology.ShardID]baseShard{}
	for _, file := range b.Shards {
		shard := baseShard{appliedIndex: file.AppliedIndex, files: file.LedgerFiles}
		for _, part := range file.LedgerFiles {
			shard.paths = append(shard.paths, getLedgerPath(b.directory, file.Shard, part))
		}
		if b.FormatVersion == fullFormatVersion {
			whole := LedgerFile{FileSummary: file.FileSummary}
			err := file.read(b.directory, func(key, _ []byte) error {
				whole.LastSequence = max(whole.LastSequence, ledger.GetPageEnd(key))
				return nil
			})
			if err != nil {
				return nil, err
			}
			shard.files, shard.paths = []LedgerFile{whole}, []string{getShardPath(b.directory, file.Shard)}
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
	f.FirstSequence = 1
	err := added.write(addedPath, func(addPage func(key, value []byte) error) error {
		return f.write(directory, func(addRecord func(key, value []byte) error) error {
			return readRecords(func(key, value []byte) error {
				if end := ledger.GetPageEnd(key); end > base.getLastSequence() {
					added.LastSequence = end
					return addPage(key, value)
				} else if end != 0 {
					return nil
				}
				firstSequence, err := ledger.ReadFirstSequence(key, value)
				f.FirstSequence = max(f.FirstSequence, firstSequence)
				return errors.Join(err, addRecord(key, value))
			})
		})
	})
	if err != nil {
		return err
	}
	files, paths := append(slices.Clone(base.files), added), append(slices.Clone(base.paths), addedPath)
	for index, file := range files {
		if file.LastSequence >= f.FirstSequence {
			if err := linkLedgerFile(paths[index], getLedgerPath(directory, f.Shard, file), file.SizeBytes); err != nil {
				return err
			}
			f.LedgerFiles = append(f.LedgerFiles, file)
		}
	}
	return os.Remove(addedPath)
}

// linkLedgerFile leaves the sync of the directory to the manifest's write.
func linkLedgerFile(source, target string, expectedBytes int64) error {
	information, err := os.Stat(source)
	if err != nil {
		return err
	}
	if information.Size() != expectedBytes {
		return fmt.Errorf("%s has size_bytes=%d, but the manifest has %d", source, information.Size(), expectedBytes)
	}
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
