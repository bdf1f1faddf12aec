package economy_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestEmptyEntryRepeatsNoOutput(t *testing.T) {
	w := newWorld(t, testLayout, 1)
	w.addPlayer(0, 1)
	leader := &w.shards[0].leader
	requireEqual(t, "result count of the mint", len(leader.output.Results), 1)
	leader.state.Apply(2, nil, &leader.output)
	requireEqual(t, "output count", len(leader.output.Results)+len(leader.output.ScoreChanges), 0)
}

func TestReceiptAppliesBeforeEarlierPartsOfItsEntry(t *testing.T) {
	w := newWorld(t, testLayout, 1)
	key := w.queueWrite(w.addPlayer(0, 1), w.newKey(), "acquire_lease {}")
	w.shards[0].builder.AddReceipt(outbox.Receipt{Peer: 1, Acknowledged: 1})
	w.commitEntry(w.shards[0])
	w.requireCode(key, "unavailable")
}

func TestCompensationWithAKeyOnDiskExecutesOnce(t *testing.T) {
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
