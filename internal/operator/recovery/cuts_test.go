package recovery

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/archive"
)

func TestOnlyShardsThatEndTogetherShareACut(t *testing.T) {
	shards := topology.Layout{{Name: "europe", ShardCount: 5}, {Name: "oceania", ShardCount: 1}}.ListShards()
	getTimestamp := func(milliseconds time.Duration) hlc.Timestamp {
		return hlc.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(milliseconds * time.Millisecond))
	}
	// The values are milliseconds.
	rows := []struct{ checkpoint, end, expected time.Duration }{
		{0, 1090, 1000}, {0, 1000, 1000}, {0, 4500, 4500}, {0, 4600, 4500},
		{4550, 4600, 4550}, // A cut never precedes the checkpoint, which may be that of an interrupted restore.
		{0, 1050, 1050},    // Another region.
	}
	var chains []*archive.Chain
	for index, row := range rows {
		chains = append(chains, &archive.Chain{Shard: shards[index], Checkpoint: archive.Position{Timestamp: getTimestamp(row.checkpoint)}, End: archive.Position{Timestamp: getTimestamp(row.end)}})
	}
	for index, cut := range PlanCuts(chains) {
		if expected := getTimestamp(rows[index].expected); cut.Timestamp != expected {
			t.Errorf("shard %s has the cut %v, expected %v", cut.Shard, cut.Timestamp.Time(), expected.Time())
		}
	}
}
