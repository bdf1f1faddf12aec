package audit

import (
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// A shard that has lost a credited transfer sends another of the same amount, so every sum and sequence number still agrees.
func TestForkedChannelAndHaltedShardAreViolations(t *testing.T) {
	west := newTestShard(t, 1)
	west.mintAsset("west:1", "gold", 1)
	west.mintAsset("west:2", "gold", 1)
	sendGold := func(recipient string) *testShard {
		east := newTestShard(t, 0)
		east.mintAsset("east:1", "gold", 100)
		east.applyWrite(&sunreachv1.WriteRequest{Player: "east:1", Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{
			Recipient: recipient, Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 30}},
		}}})
		return east
	}
	original, forked := sendGold("west:1"), sendGold("west:2")
	west.applyEntry(func(builder *economy.EntryBuilder) {
		builder.AddMessages(original.state.Outbox().Read(west.state.GetShard(), outbox.LaneTransfer, 1, 1<<20))
	})
	if violations := runAudit(t, west.takeCheckpoint(), original.takeCheckpoint()).Violations; len(violations) > 0 {
		t.Fatalf("the original shard has violations=%q", violations)
	}
	if violations := runAudit(t, west.takeCheckpoint(), forked.takeCheckpoint()).Violations; len(violations) != 1 || !strings.Contains(violations[0], "checksum=") {
		t.Errorf("before the halt: violations=%q, expected different checksums", violations)
	}
	forked.applyEntry(func(builder *economy.EntryBuilder) {
		builder.AddChannelPosition(outbox.NewChannelPosition(west.state.Outbox(), west.state.Inbox(), forked.state.GetShard(), outbox.LaneTransfer))
	})
	if violations := runAudit(t, west.takeCheckpoint(), forked.takeCheckpoint()).Violations; !strings.Contains(strings.Join(violations, "\n"), "the shard has halted") {
		t.Errorf("after the halt: violations=%q, expected the halted shard", violations)
	}
}
