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
		var lists errgroup.Group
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

func describeLimit(limit hlc.Timestamp) string {
	if limit == Latest {
		return ""
	}
	return " at or before " + FormatTime(limit)
}

// FindStoredEnds returns Chain.StoredThrough for each of shards, or zero for one without a checkpoint.
func (a *Archive) FindStoredEnds(ctx context.Context, shards []topology.ShardID) ([]hlc.Timestamp, error) {
	ends := make([]hlc.Timestamp, len(shards))
	var lists errgroup.Group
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
