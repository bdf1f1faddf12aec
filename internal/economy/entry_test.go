package economy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestEmptyEntryRepeatsNoOutput(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.AddPlayer(0, 1)
	leader := &w.Shards[0].Leader
	economytest.RequireEqual(t, "result count of the mint", len(leader.Output.Results), 1)
	leader.State.Apply(2, nil, &leader.Output)
	economytest.RequireEqual(t, "output count", len(leader.Output.Results)+len(leader.Output.ScoreChanges), 0)
}

func TestReceiptAppliesBeforeEarlierPartsOfItsEntry(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	key := w.QueueWrite(w.AddPlayer(0, 1), w.NewKey(), "acquire_lease {}")
	w.Shards[0].Builder.AddChannelPosition(outbox.ChannelPosition{Peer: 1, Acknowledged: 1})
	w.CommitEntry(w.Shards[0])
	w.RequireCode(key, "unavailable")
}

func TestCompensationWithAKeyOnDiskExecutesOnce(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, topology.Layout{{Name: "east", ShardCount: 1}}, 1)
	ana := w.AddPlayer(0, 100)
	// Each pass moves the key's record further from memory.
	for range 4 {
		w.RequireKeyedWrite("ok", ana, "ticket-1", economytest.CompensateFormat, 1)
		w.RequireAssets(ana, "gold=99")
		advanceSteps(w, 1, time.Minute)
	}
}

func TestPlayersListsEveryPlayerOfTheShard(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	expected := []string{w.AddPlayer(0, 1), w.AddPlayer(0, 0)}
	w.AddPlayer(1, 1)
	var players []string
	for player := range w.Shards[0].Leader.State.Players() {
		players = append(players, w.Layout.FormatPlayer(player.ID))
	}
	if slices.Sort(players); !slices.Equal(players, expected) {
		t.Errorf("players=%q, expected %q", players, expected)
	}
}

func TestEveryKindOfMessageHasItsShardsVersionAndEpoch(t *testing.T) {
	t.Parallel()
	economytest.RunInServingVersions(t, checkMessageEnvelopes)
}

func checkMessageEnvelopes(t *testing.T, version format.Version) {
	w := economytest.NewCheckedWorldAt(t, version)
	ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	listingID := w.ListOre(kai, 1, "unit_price: 20")
	if version == format.Version3 {
		w.BackUp()()
	} else { // A message has the epoch of a resumed shard, which the broadcast takes to every other.
		w.LoseSouthEntries(func() {})
		w.RequireWrite("ok", "south:0", "set_switch {feature: FEATURE_TRANSFERS enabled: true}")
	}
	w.DropsAcknowledgements = true
	w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 1)
	w.RequireWrite("ok", ana, economytest.BuyFormat, listingID, 1, 20)
	w.RequireWrite("ok", ana, "set_switch {feature: FEATURE_TRANSFERS enabled: true}")
	var seen [4]bool
	for _, shard := range w.Shards {
		queue := shard.Leader.State.Outbox()
		for channel := range queue.NonEmptyChannels() {
			for _, encoded := range queue.Messages(channel.Destination, channel.Lane) {
				var decoded message.Incoming
				economytest.RequireNoError(t, decoded.Decode(shard.ID, encoded))
				for index, envelope := range [...]message.Envelope{decoded.Credit.Envelope, decoded.Request.Envelope, decoded.Settlement.Envelope, decoded.Notice.Envelope} {
					if envelope.Version != 0 {
						economytest.RequireEqual(t, fmt.Sprintf("kind=%d has the version and an epoch", decoded.Kind), envelope.Version == version && envelope.Epoch != 0, true)
						seen[index] = true
					}
				}
			}
		}
	}
	economytest.RequireEqual(t, "has a credit, request, settlement and notice", seen, [4]bool{true, true, true, true})
}

func TestRestoredShardReusesNoLedgerEntryOrHoldID(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	ana := w.AddPlayer(0, 100_000)
	listingID := w.ListOre(w.AddPlayer(economytest.WestShard, 1000), 1, "unit_price: 20")
	restore := w.BackUp()
	var lastEntryID, lastHoldID uint64
	for range 3 {
		restore()
		w.IsolateRegion(1, false)
		const buyCount = 50
		for range buyCount {
			w.RequireWrite("pending", ana, economytest.BuyFormat, listingID, 1, 20)
		}
		entries := w.SendQuery("list_ledger_entries {player: %q page_size: %d}", ana, buyCount).GetLedgerEntryPage().GetEntries()
		economytest.RequireEqual(t, "the oldest new entry's ID is new", entries[buyCount-1].GetId() > lastEntryID, true)
		lastEntryID = entries[0].GetId()
		for _, encoded := range w.Shards[0].Leader.State.Outbox().Messages(economytest.WestShard, outbox.LaneMarket) {
			var decoded message.Incoming
			economytest.RequireNoError(t, decoded.Decode(0, encoded))
			economytest.RequireEqual(t, "the hold's ID is new", decoded.Request.HoldID > lastHoldID, true)
			lastHoldID = decoded.Request.HoldID
		}
	}
}

// The first release would ignore the epoch, and so issue IDs again.
func TestRestoreOfVersion1BackupRaisesTheVersion(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.SetVersion(format.Version1)
	w.AddPlayer(0, 1)
	w.BackUp()()
	economytest.RequireEqual(t, "version", w.Shards[0].Leader.State.GetVersion(), format.Version2)
}
