package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// maxReplayCount bounds the shards whose live state is in memory at a time.
const maxReplayCount = 8

// CreateFromArchive writes to directory, which must not exist, the backup that Create would have taken
// at timestamp, or for archive.Latest at the last time that the archive has of all shards.
func CreateFromArchive(ctx context.Context, source *archive.Archive, timestamp hlc.Timestamp, directory string) (*Backup, error) {
	world, err := source.LoadWorld(ctx)
	if err != nil {
		return nil, err
	}
	world, cut, err := findWorldCut(ctx, source, world, timestamp)
	if err != nil {
		return nil, err
	}
	if timestamp != archive.Latest && cut.Timestamp != timestamp {
		return nil, fmt.Errorf("the archive does not have every shard at time=%s; the last time before it that can be restored is %s",
			timestamp.Time().UTC().Format(time.RFC3339Nano), cut.Timestamp.Time().UTC().Format(time.RFC3339Nano))
	}
	return createAtomically(directory, world, func(partial string) (Manifest, error) { return writeCut(ctx, source, world, cut, partial) })
}

// findWorldCut returns the latest cut at or before limit, and world without the added regions that had not started by then.
// Their first state has the catalog of their start, which would be ahead of the other shards'.
func findWorldCut(ctx context.Context, source *archive.Archive, world *topology.World, limit hlc.Timestamp) (*topology.World, archive.Cut, error) {
	last := topology.RegionID(len(world.Regions) - 1)
	if !world.Regions[last].IsAdded {
		cut, err := source.FindCut(ctx, world.Regions, world.Regions.ListShards(), limit)
		return world, cut, err
	}
	earlierWorld, earlierCut, err := findWorldCut(ctx, source, world.RemoveLastRegion(), limit)
	if err != nil {
		return nil, archive.Cut{}, err
	}
	chain, err := source.FindChain(ctx, topology.NewShardID(last, 0), earlierCut.Timestamp)
	if err != nil || !chain.HasEntryBy(earlierCut.Timestamp) {
		return earlierWorld, earlierCut, err
	}
	cut, err := source.FindCut(ctx, world.Regions, world.Regions.ListShards(), earlierCut.Timestamp)
	return world, cut, err
}

func writeCut(ctx context.Context, source *archive.Archive, world *topology.World, cut archive.Cut, directory string) (Manifest, error) {
	manifest := Manifest{FormatVersion: incrementalFormatVersion, Cut: cut.Timestamp.Time().UTC(), Shards: make([]ShardFile, len(cut.Chains))}
	replays, ctx := errgroup.WithContext(ctx)
	replays.SetLimit(min(runtime.GOMAXPROCS(0), maxReplayCount))
	for index, chain := range cut.Chains {
		file := &manifest.Shards[index]
		*file = ShardFile{Shard: chain.Shard, DataFormatVersion: uint32(world.GetClusterVersion())}
		replays.Go(func() error {
			return file.writeReplay(ctx, source, &archive.Replay{Chain: chain, Limit: cut.Timestamp}, directory)
		})
	}
	if err := replays.Wait(); err != nil {
		return Manifest{}, err
	}
	return manifest, saveDescription(directory, manifest, world)
}

// writeReplay runs replay on a temporary store, and exports the result.
func (f *ShardFile) writeReplay(ctx context.Context, source *archive.Archive, replay *archive.Replay, directory string) (err error) {
	storeDirectory := filepath.Join(directory, f.Shard.String()+".store")
	disk, err := storage.OpenWithSmallLog(storeDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close(), os.RemoveAll(storeDirectory)) }()
	replay.Store, replay.Prefix = disk.Store, replicastore.GetPrefix(f.Shard, 1)
	metadata, err := replay.Run(ctx, source)
	if err != nil {
		return err
	}
	f.AppliedIndex = metadata.Applied.Index
	return f.writeIncrement(directory, baseShard{}, func(visit func(key, value []byte) error) error {
		return kv.ScanRange(&replicastore.Reader{Source: disk.Store, Prefix: replay.Prefix}, nil, nil, func(key, value []byte) error {
			return visit(key, economy.RedactRecord(key, value))
		})
	})
}
