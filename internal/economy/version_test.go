package economy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestMessageKeepsItsVersionAndRaisesItsDestination(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version1)
	source, destination := w.Shards[0], w.ByID[topology.NewShardID(1, 0)]
	ana, kai := w.AddPlayer(source.ID, 1000), w.AddPlayer(destination.ID, 1000)
	listingID := w.ListOre(kai, 1, "auction {starting_bid: 10}")
	w.RequireWrite("ok", ana, economytest.BidFormat, listingID, 10)

	w.IsolateRegion(1, false)
	w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 1)
	source.Builder.Version = format.Version2
	w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 2)
	w.RestartLeaders()
	var versions []int
	for _, message := range source.Leader.State.Outbox().Messages(destination.ID, outbox.LaneTransfer) {
		version, _ := outbox.SplitMessageVersion(message)
		versions = append(versions, int(version))
	}
	economytest.RequireEqual(t, "versions of the queued messages", fmt.Sprint(versions), "[1 2]")
	economytest.RequireEqual(t, "destination's version during the partition", destination.Leader.State.GetVersion(), format.Version1)

	w.HealNetwork()
	w.RestartLeaders()
	w.RequireAssets(kai, "gold=1003")
	w.RequireWrite("ok", ana, economytest.BidFormat, listingID, 20)
	w.RestartLeaders()
	w.AdvanceTime(time.Minute)
	w.RequireAssets(ana, "gold=977 ore=1")
	economytest.RequireEqual(t, "destination's version after entries of version 1", destination.Leader.State.GetVersion(), format.Version2)
	economytest.RequireEqual(t, "uninvolved shard's version", w.Shards[1].Leader.State.GetVersion(), format.Version1)
}

func TestUnknownPartStopsReplicaBeforeItAppliesAnything(t *testing.T) {
	t.Parallel()
	addMessage := func(message ...byte) func(*economy.EntryBuilder) {
		return func(builder *economy.EntryBuilder) {
			builder.AddMessages(outbox.Batch{Source: 1, FirstSequence: 1, Count: 1, Data: wire.AppendBytes(nil, message)})
		}
	}
	for expected, addPart := range map[string]func(*economy.EntryBuilder){
		"operation=255 is unknown": func(builder *economy.EntryBuilder) {
			builder.AddCommand(append(command.AppendKeyID(nil, command.KeyID{}), 0, 0, 0, 0, 255), nil)
		},
		"kind=127 is unknown":          addMessage(127),
		"version=100 is not supported": addMessage(outbox.AppendMessageVersion(nil, 100)...),
		"version=101 is not supported": func(builder *economy.EntryBuilder) { builder.Version = 101 },
	} {
		t.Run(expected, func(t *testing.T) {
			w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
			ana, shard := w.AddPlayer(0, 1), w.Shards[0]
			// More commands than the window holds, so that some would execute before the last part is decoded.
			for range 100 {
				w.QueueWrite(ana, w.NewKey(), "acquire_lease {}")
			}
			addPart(&shard.Builder)
			hash := shard.Leader.State.GetHash()
			defer func() {
				if reason := fmt.Sprint(recover()); !strings.Contains(reason, expected) {
					t.Errorf("panic = %q, expected it to contain %q", reason, expected)
				}
				economytest.RequireEqual(t, "hash", shard.Leader.State.GetHash(), hash)
			}()
			shard.Leader.State.Apply(2, shard.Builder.Finish(w.Now+1, 0), &shard.Leader.Output)
		})
	}
}

func TestLoadRefusesUnknownRecordType(t *testing.T) {
	t.Parallel()
	for _, recordType := range []byte{0, '#', 'z' + 1, 0xff} {
		store, batch := economytest.NewWorld(t, economytest.DefaultLayout, 1).Shards[0].Leader.Store, new(kv.Batch)
		batch.Set([]byte{kv.SpaceState, recordType, 1}, []byte{1})
		store.Apply(batch)
		if _, err := economy.Load(0, store); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("record type=%q is unknown", recordType)) {
			t.Errorf("error = %v, expected it to name record type=%q", err, recordType)
		}
	}
}
