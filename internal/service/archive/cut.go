package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxListCount bounds the shards that are listed at a time.
const maxListCount = 16

// Cut has a chain of each shard that reaches Timestamp. The entries up to one timestamp are a consistent state of the world.
type Cut struct {
	Timestamp hlc.Timestamp
	Chains    []*Chain
}

// FindCut returns the latest cut of shards at or before limit.
func (a *Archive) FindCut(ctx context.Context, layout topology.Layout, shards []topology.ShardID, limit hlc.Timestamp) (Cut, error) {
	cut := Cut{Timestamp: limit, Chains: make([]*Chain, len(shards))}
	reachesCut := func(chain *Chain) bool {
		return chain != nil && chain.Checkpoint.Timestamp <= cut.Timestamp && cut.Timestamp <= chain.End.Timestamp
	}
	for slices.ContainsFunc(cut.Chains, func(chain *Chain) bool { return !reachesCut(chain) }) {
		lists := errorGroup{new(errgroup.Group)}
		lists.SetLimit(maxListCount)
		for index, shard := range shards {
			if reachesCut(cut.Chains[index]) {
				continue
			}
			lists.Go(func() (err error) {
				cut.Chains[index], err = a.FindChain(ctx, shard, cut.Timestamp)
				if chain := cut.Chains[index]; err == nil && (chain == nil || chain.End.Timestamp == 0) {
					err = fmt.Errorf("the archive has no state of shard %s%s%s", layout.FormatShard(shard), describeLimit(cut.Timestamp), a.damage.describeDirectory(a.getShardPath(shard)))
				}
				return err
			})
		}
		if err := lists.Wait(); err != nil {
			return Cut{}, err
		}
		for _, chain := range cut.Chains {
			cut.Timestamp = min(cut.Timestamp, chain.End.Timestamp)
		}
	}
	return cut, nil
}

// FindWorldCut is FindCut for all shards of layout, except those of added regions that had no entry by the cut.
// Their first state has the catalog of their start, which could be ahead of the other shards'.
func (a *Archive) FindWorldCut(ctx context.Context, layout topology.Layout, limit hlc.Timestamp) (Cut, error) {
	all := layout.ListShards()
	initial := slices.DeleteFunc(slices.Clone(all), func(shard topology.ShardID) bool { return layout[shard.Region()].IsAdded })
	cut, err := a.FindCut(ctx, layout, initial, limit)
	for added := all[len(initial):]; err == nil && len(added) > 0; {
		limit = cut.Timestamp
		started := slices.Clone(initial)
		for _, shard := range added {
			chain, err := a.FindChain(ctx, shard, limit)
			if err != nil {
				return Cut{}, err
			} else if chain.HasEntryBy(limit) {
				started, cut.Timestamp = append(started, shard), min(cut.Timestamp, chain.End.Timestamp)
			} else if hasObject, err := a.hasObjectBy(ctx, shard, limit); err != nil {
				return Cut{}, err
			} else if hasObject {
				started = append(started, shard) // FindCut names the damage.
			}
		}
		// A lower limit may precede another shard's start.
		if cut.Timestamp == limit {
			if cut, err = a.FindCut(ctx, layout, started, limit); cut.Timestamp == limit {
				break
			}
		}
	}
	return cut, err
}

// ListShards returns the shards of Chains.
func (c Cut) ListShards() (shards []topology.ShardID) {
	for _, chain := range c.Chains {
		shards = append(shards, chain.Shard)
	}
	return shards
}

func describeLimit(limit hlc.Timestamp) string {
	if limit == Latest {
		return ""
	}
	return " at or before " + FormatTime(limit)
}

// FindStoredEnds returns Chain.StoredThrough for each of shards, or zero for one without a checkpoint.
func (a *Archive) FindStoredEnds(ctx context.Context, shards []topology.ShardID) ([]hlc.Timestamp, error) {
	ends := make([]hlc.Timestamp, len(shards))
	lists := errorGroup{new(errgroup.Group)}
	lists.SetLimit(maxListCount)
	for index, shard := range shards {
		lists.Go(func() error {
			chain, err := a.FindChain(ctx, shard, Latest)
			if chain != nil {
				ends[index] = chain.StoredThrough
			}
			return err
		})
	}
	return ends, lists.Wait()
}

// FormatTime returns timestamp as an argument of `restore --time`.
func FormatTime(timestamp hlc.Timestamp) string {
	return timestamp.Time().UTC().Format(time.RFC3339Nano)
}
