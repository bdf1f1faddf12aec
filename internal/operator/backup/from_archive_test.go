package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestInconsistentShardsOfAnArchiveAreRefused(t *testing.T) {
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	shard, peer := w.Shards[0], w.ByID[topology.NewShardID(1, 0)]
	sender, recipient := w.AddPlayer(shard.ID, 1000), w.AddPlayer(peer.ID, 1000)
	requireError := func(layout topology.Layout, expected string) {
		t.Helper()
		var channels []*economy.State
		for _, id := range layout.ListShards() {
			channels = append(channels, w.ByID[id].Leader.State.DetachChannels())
		}
		if err := checkConsistency(&topology.World{Regions: layout}, channels); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	oldDisk := w.CopyRecords(shard, false)
	w.RequireWrite("ok", sender, economytest.TransferFormat, recipient, 1)
	requireError(economytest.DefaultLayout, "<nil>")
	requireError(economytest.DefaultLayout[:1], "whose topology or checkpoint the archive lacks")
	w.InstallRecords(shard, oldDisk)
	requireError(economytest.DefaultLayout, "depends on entries")
	w.IsolateRegion(1, false)
	w.RestartLeaders()
	shard.Builder.AddChannelPosition(outbox.NewChannelPosition(peer.Leader.State.Outbox(), peer.Leader.State.Inbox(), shard.ID, outbox.LaneTransfer))
	w.RequireWrite("unavailable", sender, "acquire_lease {}")
	requireError(economytest.DefaultLayout, "had halted")
}
