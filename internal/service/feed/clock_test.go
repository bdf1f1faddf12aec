package feed

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestLoadingExpiresByTheCellsTime(t *testing.T) {
	for name, sourceOffset := range map[string]time.Duration{"right source": 0, "fast source": 30 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			cellTime := time.Unix(1_000_000_000, 0) // The wall clock is years ahead.
			running := &service{Config: Config{GetCellTime: func() time.Time { return cellTime }}, mirror: &Mirror{}}
			isCurrent := func() bool {
				return running.isLoadingCurrent(hlc.Timestamp(running.mirror.regions[0].loadingAt.Load()))
			}
			(&subscriber{service: running, shards: []topology.ShardID{0}}).recordLoading(hlc.FromTime(cellTime.Add(sourceOffset)))
			if !isCurrent() {
				t.Error("a load that has just been reported is not passed on")
			}
			if cellTime = cellTime.Add(loadingLifetime); isCurrent() {
				t.Errorf("the load is still passed on after loadingLifetime=%v", loadingLifetime)
			}
		})
	}
}
