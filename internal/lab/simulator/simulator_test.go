package simulator

import (
	"io"
	"runtime"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	// Ten seeds lack a rare event by chance after some changes of timing, so the next ten must then pass too.
	const batchSeedCount, maxSeedCount = 10, 30
	missingEvents := []string{"election", "snapshot_installed", "history_reused", "audit_under_load", "write_ok", "write_pending", "write_unknown", "read_answered", "gap", "close_sold", "close_after_grace_period", "close_after_failover", "close_of_draw", "control_unconfirmed", "item_update", "receipt_redeemed", "debt", "mail_accepted", "mail_returned", "player_moved", "key_repeated_after_move", "order_filled", "order_cancelled"}
	for firstSeed := uint64(1); firstSeed <= maxSeedCount && len(missingEvents) > 0; firstSeed += batchSeedCount {
		summary := RunSeeds(t.Context(), firstSeed, batchSeedCount, runtime.GOMAXPROCS(0), func(result *Result) { t.Error(result.FormatFailures()) })
		missingEvents = slices.DeleteFunc(missingEvents, func(event string) bool { return summary.EventCounts[event] > 0 })
	}
	if len(missingEvents) > 0 {
		t.Errorf("%d seeds had none of the events %q", maxSeedCount, missingEvents)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var previousHash uint32
	for seed := uint64(101); seed <= 103; seed++ {
		first, second := Run(Options{Seed: seed}), Run(Options{Seed: seed, Log: io.Discard})
		if difference := cmp.Diff(first, second); difference != "" {
			t.Errorf("two runs of seed %d differ:\n%s", seed, difference)
		}
		if first.TraceHash == previousHash {
			t.Errorf("seeds %d and %d have the same trace_hash=%x", seed-1, seed, previousHash)
		}
		previousHash = first.TraceHash
	}
}
