package shard

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

func TestUnconfirmedTimeContinuesFromTheLog(t *testing.T) {
	const stoppedAt = hlc.Timestamp(1_800_000_000_000_000)
	for _, clockOffset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		engine := &Engine{host: new(replication.Host), date: dateCheck{logTime: stoppedAt}}
		for _, engine.now = range []time.Duration{0, time.Hour} {
			engine.host.GetSteadyClock().Advance(engine.now, stoppedAt.Add(clockOffset+engine.now))
			expected := stoppedAt.Add(max(0, clockOffset) + engine.now)
			if actual, isConfirmed := engine.EstimateCellTime(); actual != expected || isConfirmed {
				t.Errorf("time=%v is_confirmed=%v with clock_offset=%v, expected unconfirmed %v", actual.Time(), isConfirmed, clockOffset, expected.Time())
			}
		}
	}
}
