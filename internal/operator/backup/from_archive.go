package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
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

// maxUnreportedLag is the difference between the shards' ends that ordinary uploads cause.
const maxUnreportedLag = 5 * time.Second

// CreateFromArchive writes to directory, which must not exist, the backup that Create would have taken at timestamp,
// or for archive.Latest at the last time that the archive has of all shards. It calls warn if that omits later writes of some.
func CreateFromArchive(ctx context.Context, source *archive.Archive, timestamp hlc.Timestamp, directory string, warn func(message string)) (*Backup, error) {
	world, err := source.LoadIntactWorld(ctx, warn)
	if err != nil {
		return nil, err
	}
	var ends []hlc.Timestamp
	if timestamp == archive.Latest {
		// This precedes the cut, because the uploads may continue.
		if ends, err = source.FindStoredEnds(ctx, world.Regions.ListShards()); err != nil {
			return nil, err
		}
	}
	cut, err := source.FindWorldCut(ctx, world.Regions, timestamp)
	if err != nil {
		return nil, err
	}
	if timestamp == archive.Latest {
		if err := source.CheckLatest(ctx, cut.Timestamp); errors.Is(err, archive.ErrNotLatest) {
			return nil, fmt.Errorf("%w; to omit all later writes, pass --time %s", err, archive.FormatTime(cut.Timestamp))
		} else if err != nil {
			return nil, err
		}
		var cutEnds []hlc.Timestamp
		for _, shard := range cut.ListShards() {
			cutEnds = append(cutEnds, ends[slices.Index(world.Regions.ListShards(), shard)])
		}
		ends = cutEnds
		if timestamp = max(cut.Timestamp, slices.Min(ends)); timestamp == cut.Timestamp && slices.Max(ends).Sub(timestamp) > maxUnreportedLag {
			warn(fmt.Sprintf("the archive has shard %s only through %s, so the restore omits the other shards' writes from then through %s",
				formatEarliestShard(world, cut), archive.FormatTime(timestamp), archive.FormatTime(slices.Max(ends))))
		}
	}
	if cut.Timestamp != timestamp {
		return nil, fmt.Errorf("the archive does not have every shard at time=%s, because the log of shard %s ends or has a gap; the last time before it that can be restored is %s",
			archive.FormatTime(timestamp), formatEarliestShard(world, cut), archive.FormatTime(cut.Timestamp))
	}
	writer := &cutWriter{source: source, cut: cut, world: world, warn: warn}
	return createAtomically(directory, func(partial string) (Manifest, *topology.World, error) {
		manifest, err := writer.writeCut(ctx, partial)
		return manifest, writer.world, err
	})
}

// formatEarliestShard returns the name of the shard whose chain ends first.
func formatEarliestShard(world *topology.World, cut archive.Cut) string {
	return world.Regions.FormatShard(slices.MinFunc(cut.Chains, func(a, b *archive.Chain) int { return cmp.Compare(a.End.Timestamp, b.End.Timestamp) }).Shard)
}

// cutWriter writes the backup of a cut.
type cutWriter struct {
	source *archive.Archive
	cut    archive.Cut
	// world loses the regions that no shard had logged by the cut.
	world *topology.World
	warn  func(message string)
}

func (w *cutWriter) writeCut(ctx context.Context, directory string) (Manifest, error) {
	manifest := Manifest{FormatVersion: incrementalFormatVersion, Cut: w.cut.Timestamp.Time().UTC(), Shards: make([]ShardFile, len(w.cut.Chains))}
	channels := make([]*economy.State, len(w.cut.Chains))
	var catalogs catalogSurvey
	replays, ctx := errgroup.WithContext(ctx)
	replays.SetLimit(min(runtime.GOMAXPROCS(0), maxReplayCount))
	for index, chain := range w.cut.Chains {
		file := &manifest.Shards[index]
		*file = ShardFile{Shard: chain.Shard, DataFormatVersion: uint32(w.world.GetClusterVersion())}
		replays.Go(func() error {
			replay := &archive.Replay{Chain: chain, Limit: w.cut.Timestamp}
			if err := file.writeReplay(ctx, w.source, replay, directory); err != nil {
				return fmt.Errorf("shard %s: %w", w.world.Regions.FormatShard(chain.Shard), err)
			}
			catalogs.addState(replay.GetState())
			channels[index] = replay.GetState().DetachChannels()
			return nil
		})
	}
	if err := replays.Wait(); err != nil {
		return Manifest{}, err
	}
	for !slices.ContainsFunc(channels, func(state *economy.State) bool { return len(state.GetLayout()) >= len(w.world.Regions) }) {
		w.world = w.world.RemoveLastRegion()
	}
	empty, err := w.addUnstartedShards(&manifest, &catalogs, directory)
	if err != nil {
		return Manifest{}, err
	}
	if err := checkConsistency(w.world, append(channels, empty...)); err != nil {
		return Manifest{}, fmt.Errorf("the world is inconsistent at time=%s: %w; choose a --time before the loss, whose gap `sunreach archive show` may list", archive.FormatTime(w.cut.Timestamp), err)
	}
	return manifest, saveDescription(directory, manifest, w.world)
}

// checkConsistency returns an error if a shard has halted, or depends on entries or regions that world lacks.
func checkConsistency(world *topology.World, channels []*economy.State) error {
	for _, state := range channels {
		layout := state.GetLayout()
		if state.IsHalted() {
			return fmt.Errorf("shard %s had halted", layout.FormatShard(state.GetShard()))
		}
		for _, remote := range layout.ListShards() {
			if int(remote.Region()) >= len(world.Regions) && len(state.AppendChannelPositions(nil, remote)) > 0 {
				return fmt.Errorf("shard %s has exchanged messages with shard %s, whose topology or checkpoint the archive lacks", layout.FormatShard(state.GetShard()), layout.FormatShard(remote))
			}
		}
	}
	return economy.CheckDependencies(channels, nil)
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
