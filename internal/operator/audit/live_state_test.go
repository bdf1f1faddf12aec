package audit

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
)

func TestAuditWithoutHistoryChecksConservationAndReplicas(t *testing.T) {
	shard := newTestShard(t, 0)
	for range 3 { // The time closes ledger segments, so the sums have several parts.
		shard.mintAsset("east:1", "gold", 7)
		shard.advanceTime(6 * time.Hour)
	}
	shard.mintAsset("east:2", "sunblade", 1)
	west, east := newTestShard(t, 1).takeCheckpoint(), shard.takeCheckpoint()
	removeKeys := func(source *kv.Memory, prefix ...byte) *kv.Memory {
		var deletion kv.Batch
		deletion.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
		remaining := source.Clone()
		remaining.Apply(&deletion)
		return remaining
	}
	state := removeKeys(east, kv.SpaceHistory)
	withoutPlayer := removeKeys(state, binary.BigEndian.AppendUint64([]byte{kv.SpaceState, 'p'}, 1)...)
	for expected, replicas := range map[string][]*kv.Memory{
		"":                   {state, state},
		"the running totals": {withoutPlayer},
		"the ledger sums to": {removeKeys(state, kv.SpaceState, 'G')},
		"replicas differ":    {state, withoutPlayer},
	} {
		violations := strings.Join(runAuditor(t, &Auditor{OmitsHistory: true}, west, replicas...).Violations, "\n")
		if !strings.Contains(violations, expected) || expected == "" && violations != "" {
			t.Errorf("violations=%q; expected %q", violations, expected)
		}
	}
}
