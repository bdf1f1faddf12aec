package simulator

import (
	"io"
	"runtime"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	const seedCount = 10
	summary := RunSeeds(t.Context(), 1, seedCount, runtime.GOMAXPROCS(0), func(result *Result) { t.Error(result.FormatFailures()) })
	for _, event := range []string{"election", "snapshot_installed", "history_reused", "audit_under_load", "write_ok", "write_pending", "write_unknown", "read_answered", "gap", "close_sold", "close_after_grace_period", "close_of_draw", "control_unconfirmed", "item_update", "receipt_redeemed", "debt", "mail_accepted", "mail_returned", "player_moved", "key_repeated_after_move", "order_filled", "order_cancelled"} {
		if summary.EventCounts[event] == 0 {
			t.Errorf("%d seeds had no %s event", seedCount, event)
		}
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
