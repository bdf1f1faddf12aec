// Package backup writes a consistent copy of a running world to a directory,
// and turns such a copy into the initial state of a new world.
//
//	manifest.toml  the cut, and each shard's index, record count and checksum
//	world.toml     the topology at the time of the backup
//	REGION.INDEX.zst  one shard's records
//	REGION.INDEX.ledger-N.zst  the shard's ledger up to sequence N
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	// A format version covers the manifest and the framing of the files. In the first, which
	// only releases up to cluster version 3 write, a shard's file also has its ledger.
	fullFormatVersion        = 1
	incrementalFormatVersion = 2
	manifestName             = "manifest.toml"
	worldName                = "world.toml"
	// partialSuffix marks the directory of a backup in progress.
	partialSuffix = ".partial"
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int `toml:"format_version"`
	// Cut is the time of the world's state that the backup holds.
	Cut    time.Time   `toml:"cut"`
	Shards []ShardFile `toml:"shards"`
}

// ShardFile describes the file of one shard.
type ShardFile struct {
	Shard topology.ShardID `toml:"shard"`
	// DataFormatVersion is the version of the records' encoding.
	DataFormatVersion uint32 `toml:"data_format_version"`
	AppliedIndex      uint64 `toml:"applied_index"`
	FileSummary
	// LedgerFiles are in order. Their pages that end before FirstSequence are pruned.
	FirstSequence uint64       `toml:"first_sequence,omitempty"`
	LedgerFiles   []LedgerFile `toml:"ledger_files,omitempty"`
}

// Backup is a complete backup directory.
type Backup struct {
	Manifest
	World     *topology.World
	directory string
	// openedAt is the time of a restore, which must be the same for every replica.
	openedAt hlc.Timestamp
	// The first readShard sets these to the result of readFreezeRecords.
	freezesOnce sync.Once
	freezes     []freezeRecord
	freezesErr  error
	// haltedShards has a key for each halted shard that readShard has read.
	haltedShards sync.Map
}

// GetSizeBytes returns the total size of the files, those shared with other backups included.
func (m *Manifest) GetSizeBytes() (sizeBytes int64) {
	for _, file := range m.Shards {
		sizeBytes += file.SizeBytes
		for _, part := range file.LedgerFiles {
			sizeBytes += part.SizeBytes
		}
	}
	return sizeBytes
}

func getShardPath(directory string, shard topology.ShardID) string {
	return filepath.Join(directory, shard.String()+".zst")
}

// Create backs the running world up to directory, which must not exist. The
// directory appears only when the backup is complete and durable. Create calls
// reportShard, one call at a time, for each file that it has written. If base is
// not nil, the backup shares the ledger pages of that earlier one instead of exporting them.
func Create(ctx context.Context, client *admin.Client, world *topology.World, directory string, base *Backup, reportShard func(ShardFile)) (*Backup, error) {
	if err := world.GetClusterVersion().CheckServing(); err != nil {
		return nil, fmt.Errorf("%w; until then, take backups with the binary that the nodes run", err)
	}
	return createAtomically(directory, func(partial string) (Manifest, *topology.World, error) {
		manifest, err := writeContents(ctx, client, world, partial, base, reportShard)
		return manifest, world, err
	})
}

// createAtomically creates directory from what write has put into partial.
func createAtomically(directory string, write func(partial string) (Manifest, *topology.World, error)) (*Backup, error) {
	directory = filepath.Clean(directory)
	if _, err := os.Lstat(directory); err == nil {
		return nil, fmt.Errorf("directory %q exists; a backup needs a new directory", directory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := durable.CreateDirectory(filepath.Dir(directory)); err != nil {
		return nil, err
	}
	partial, err := os.MkdirTemp(filepath.Dir(directory), filepath.Base(directory)+partialSuffix)
	if err != nil {
		return nil, err
	}
	manifest, world, err := write(partial)
	if err == nil {
		err = durable.Rename(partial, directory)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(partial))
	}
	return &Backup{Manifest: manifest, World: world, directory: directory, openedAt: hlc.FromTime(time.Now())}, nil
}

func writeContents(ctx context.Context, client *admin.Client, world *topology.World, directory string, base *Backup, reportShard func(ShardFile)) (Manifest, error) {
	manifest := Manifest{FormatVersion: incrementalFormatVersion}
	options := admin.ExportOptions{IncludeHistory: true, FirstLedgerSequences: map[topology.ShardID]uint64{}}
	var baseShards map[topology.ShardID]baseShard
	if base != nil {
		var err error
		if baseShards, err = base.listBaseShards(ctx, world); err != nil {
			return Manifest{}, err
		}
		for id, shard := range baseShards {
			options.FirstLedgerSequences[id] = shard.pages.LastSequence + 1
		}
	}
	var mutex sync.Mutex
	cut, err := client.ExportWorld(ctx, world, options, func(export *admin.ShardExport) error {
		file := ShardFile{Shard: export.Shard, DataFormatVersion: export.FormatVersion, AppliedIndex: export.AppliedIndex}
		if err := file.writeIncrement(directory, baseShards[file.Shard], export.ReadRecords); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		manifest.Shards = append(manifest.Shards, file)
		reportShard(file)
		return nil
	})
	if err != nil {
		return Manifest{}, err
	}
	manifest.Cut = cut.Time().UTC()
	slices.SortFunc(manifest.Shards, func(a, b ShardFile) int { return cmp.Compare(a.Shard, b.Shard) })
	return manifest, saveDescription(directory, manifest, world)
}

// Open reads the description of the backup in directory. Each shard file is
// checked when it is read.
func Open(directory string) (*Backup, error) {
	opened := &Backup{directory: directory, openedAt: hlc.FromTime(time.Now())}
	err := tomlfile.LoadVersioned(filepath.Join(directory, manifestName), incrementalFormatVersion, &opened.Manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is not a complete backup: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	if opened.World, err = topology.LoadWorld(filepath.Join(directory, worldName)); err != nil {
		return nil, err
	}
	expected := opened.World.Regions.ListShards()
	if !slices.EqualFunc(opened.Shards, expected, func(file ShardFile, shard topology.ShardID) bool { return file.Shard == shard }) {
		return nil, fmt.Errorf("backup %q: the %d shards of %s are not the %d shards of %s", directory, len(opened.Shards), manifestName, len(expected), worldName)
	}
	for _, file := range opened.Shards {
		if file.DataFormatVersion > uint32(format.Latest) {
			return nil, fmt.Errorf("backup %q has data_format_version=%d, but this binary reads up to version %d; run a newer binary",
				directory, file.DataFormatVersion, format.Latest)
		}
	}
	if err := checkDescription(directory); err != nil {
		return nil, err
	}
	return opened, nil
}

// readRecords is ShardFile.read, and also compares the description with what the records say about it.
func (b *Backup) readRecords(file ShardFile, visit func(key, value []byte) error) (pages ledger.PageSummary, err error) {
	err = file.read(b.directory, func(key, value []byte) error {
		layout, err := economy.ReadLayout(file.Shard, key, value)
		if err == nil && layout != nil && !b.World.Regions.Extends(layout) {
			err = fmt.Errorf("the shard has regions=%v, but %s has %v", layout, worldName, b.World.Regions)
		}
		if err := errors.Join(err, pages.AddRecord(key, value)); err != nil {
			return err
		}
		return visit(key, value)
	})
	if err == nil && b.FormatVersion == incrementalFormatVersion {
		if err = pages.CheckRetained(); err != nil {
			err = fmt.Errorf("backup %q is damaged: with the ledger_files that %s has for shard %s, %w", b.directory, manifestName, file.Shard, err)
		}
	}
	return pages, err
}
