package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestEmptyEntryRepeatsNoOutput(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	w.addPlayer(0, 1)
	leader := &w.shards[0].leader
	requireEqual(t, "result count of the mint", len(leader.output.Results), 1)
	leader.state.Apply(2, nil, &leader.output)
	requireEqual(t, "output count", len(leader.output.Results)+len(leader.output.ScoreChanges), 0)
}

func TestReceiptAppliesBeforeEarlierPartsOfItsEntry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	key := w.queueWrite(w.addPlayer(0, 1), w.newKey(), "acquire_lease {}")
	w.shards[0].builder.AddChannelPosition(outbox.ChannelPosition{Peer: 1, Acknowledged: 1})
	w.commitEntry(w.shards[0])
	w.requireCode(key, "unavailable")
}

func TestCompensationWithAKeyOnDiskExecutesOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	ana := w.addPlayer(0, 100)
	// Each pass moves the key's record further from memory.
	for range 4 {
		w.requireKeyedWrite("ok", ana, "ticket-1", compensateFormat, 1)
		w.requireAssets(ana, "gold=99")
		w.advanceSteps(1, time.Minute)
	}
}

func TestPlayersListsEveryPlayerOfTheShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	expected := []string{w.addPlayer(0, 1), w.addPlayer(0, 0)}
	w.addPlayer(1, 1)
	var players []string
	for player := range w.shards[0].leader.state.Players() {
		players = append(players, w.layout.FormatPlayer(player.ID))
	}
	if slices.Sort(players); !slices.Equal(players, expected) {
		t.Errorf("players=%q, expected %q", players, expected)
	}
}

func TestEveryKindOfMessageHasItsShardsVersionAndEpoch(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	listingID := w.listOre(kai, 1, "unit_price: 20")
	w.backUp()()
	w.dropsAcknowledgements = true
	w.requireWrite("ok", ana, transferFormat, kai, 1)
	w.requireWrite("ok", ana, buyFormat, listingID, 1, 20)
	w.requireWrite("ok", ana, "set_switch {feature: FEATURE_TRANSFERS enabled: true}")
	var seen [4]bool
	for _, shard := range w.shards {
		queue := shard.leader.state.Outbox()
		for channel := range queue.NonEmptyChannels() {
			for _, encoded := range queue.Messages(channel.Destination, channel.Lane) {
				var decoded message.Incoming
				requireNoError(t, decoded.Decode(shard.id, encoded))
				for index, envelope := range [...]message.Envelope{decoded.Credit.Envelope, decoded.Request.Envelope, decoded.Settlement.Envelope, decoded.Notice.Envelope} {
					if envelope.Version != 0 {
						requireEqual(t, fmt.Sprintf("kind=%d has the version and an epoch", decoded.Kind), envelope.Version == format.Latest && envelope.Epoch != 0, true)
						seen[index] = true
					}
				}
			}
		}
	}
	requireEqual(t, "has a credit, request, settlement and notice", seen, [4]bool{true, true, true, true})
}

func TestRestoredShardReusesNoLedgerEntryOrHoldID(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	ana := w.addPlayer(0, 100_000)
	listingID := w.listOre(w.addPlayer(westShard, 1000), 1, "unit_price: 20")
	restore := w.backUp()
	var lastEntryID, lastHoldID uint64
	for range 3 {
		restore()
		w.isolateRegion(1, false)
		const buyCount = 50
		for range buyCount {
			w.requireWrite("pending", ana, buyFormat, listingID, 1, 20)
		}
		entries := w.sendQuery("list_ledger_entries {player: %q page_size: %d}", ana, buyCount).GetLedgerEntryPage().GetEntries()
		requireEqual(t, "the oldest new entry's ID is new", entries[buyCount-1].GetId() > lastEntryID, true)
		lastEntryID = entries[0].GetId()
		for _, encoded := range w.shards[0].leader.state.Outbox().Messages(westShard, outbox.LaneMarket) {
			var decoded message.Incoming
			requireNoError(t, decoded.Decode(0, encoded))
			requireEqual(t, "the hold's ID is new", decoded.Request.HoldID > lastHoldID, true)
			lastHoldID = decoded.Request.HoldID
		}
	}
}

// The first release would ignore the epoch, and so issue IDs again.
func TestRestoreOfVersion1BackupRaisesTheVersion(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	w.setVersion(format.Version1)
	w.addPlayer(0, 1)
	w.backUp()()
	requireEqual(t, "version", w.shards[0].leader.state.GetVersion(), format.Version2)
}
