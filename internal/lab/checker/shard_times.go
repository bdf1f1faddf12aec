package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/topology"
)

// shardTime is the timestamp that a shard gave to a write. It relates the shard's
// clock to the clients' by causality, because either can step during a run.
type shardTime struct {
	invoked, timestamp hlc.Timestamp
}

// indexShardTimes sorts the creations of each shard's listings by invocation, and
// gives each the least timestamp from there on.
func (c *checker) indexShardTimes() error {
	c.listings.visitAll(c.workerCount, func(id uint64, source *listing) {
		if terms := source.terms; terms != nil && !terms.isInitial {
			c.shardTimes.update(topology.GetObjectShard(id), func(times *[]shardTime) {
				*times = append(*times, shardTime{terms.creation.Invoked, terms.createdAt})
			})
		}
	})
	c.shardTimes.visitAll(c.workerCount, func(_ topology.ShardID, unsorted *[]shardTime) {
		times := *unsorted
		slices.SortFunc(times, func(a, b shardTime) int { return cmp.Compare(a.invoked, b.invoked) })
		for index := len(times) - 2; index >= 0; index-- {
			times[index].timestamp = min(times[index].timestamp, times[index+1].timestamp)
		}
	})
	return nil
}

// getMaxShardTime returns a timestamp that shard had not passed when call completed.
func (c *checker) getMaxShardTime(shard topology.ShardID, call history.Call) hlc.Timestamp {
	if found := c.shardTimes.find(shard); found != nil {
		times := *found
		index := sort.Search(len(times), func(index int) bool { return c.isBefore(call, history.Call{Invoked: times[index].invoked}) })
		if index < len(times) {
			return times[index].timestamp
		}
	}
	return c.final.Cut
}
