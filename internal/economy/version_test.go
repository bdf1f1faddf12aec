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
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

func TestMessageKeepsItsVersionAndRaisesItsDestination(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version1)
	source, destination := w.shards[0], w.byID[topology.NewShardID(1, 0)]
	ana, kai := w.addPlayer(source.id, 1000), w.addPlayer(destination.id, 1000)
	listingID := w.listOre(kai, 1, "auction {starting_bid: 10}")
	w.requireWrite("ok", ana, bidFormat, listingID, 10)

	w.isolateRegion(1, false)
	w.requireWrite("ok", ana, transferFormat, kai, 1)
	source.builder.Version = format.Version2
	w.requireWrite("ok", ana, transferFormat, kai, 2)
	w.restartLeaders()
	var versions []int
	for _, message := range source.leader.state.Outbox().Messages(destination.id, outbox.LaneTransfer) {
		version, _ := outbox.SplitMessageVersion(message)
		versions = append(versions, int(version))
	}
	requireEqual(t, "versions of the queued messages", fmt.Sprint(versions), "[1 2]")
	requireEqual(t, "destination's version during the partition", destination.leader.state.GetVersion(), format.Version1)

	w.healNetwork()
	w.restartLeaders()
	w.requireAssets(kai, "gold=1003")
	w.requireWrite("ok", ana, bidFormat, listingID, 20)
	w.restartLeaders()
	w.advanceTime(time.Minute)
	w.requireAssets(ana, "gold=977 ore=1")
	requireEqual(t, "destination's version after entries of version 1", destination.leader.state.GetVersion(), format.Version2)
	requireEqual(t, "uninvolved shard's version", w.shards[1].leader.state.GetVersion(), format.Version1)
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
			w := newWorld(t, testLayout, 1)
			ana, shard := w.addPlayer(0, 1), w.shards[0]
			// More commands than the window holds, so that some would execute before the last part is decoded.
			for range 100 {
				w.queueWrite(ana, w.newKey(), "acquire_lease {}")
			}
			addPart(&shard.builder)
			hash := shard.leader.state.GetHash()
			defer func() {
				if reason := fmt.Sprint(recover()); !strings.Contains(reason, expected) {
					t.Errorf("panic = %q, expected it to contain %q", reason, expected)
				}
				requireEqual(t, "hash", shard.leader.state.GetHash(), hash)
			}()
			shard.leader.state.Apply(2, shard.builder.Finish(w.now+1, 0), &shard.leader.output)
		})
	}
}

func TestLoadRefusesUnknownRecordType(t *testing.T) {
	t.Parallel()
	for _, recordType := range []byte{0, '#', 'z' + 1, 0xff} {
		store, batch := newWorld(t, testLayout, 1).shards[0].leader.store, new(kv.Batch)
		batch.Set([]byte{kv.SpaceState, recordType, 1}, []byte{1})
		store.Apply(batch)
		if _, err := economy.Load(0, store); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("record type=%q is unknown", recordType)) {
			t.Errorf("error = %v, expected it to name record type=%q", err, recordType)
		}
	}
}
