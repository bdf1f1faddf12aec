package shard

import (
	"math"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/engine/celltime"
)

func TestLeaderOfARestoredShardWaitsForItsLedgerRange(t *testing.T) {
	const restoredAt, positionsPerMillisecond hlc.Timestamp = 1_800_000_000_000_000, 256
	genesis, restored := kv.NewMemory(), kv.NewMemory()
	genesis.Apply(economy.NewGenesis(0, topology.Layout{{Name: "europe", ShardCount: 1}}, catalog.GetDefault()))
	markErr := kv.ScanRange(genesis, []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) error {
		value, err := economy.MarkRestored(0, restoredAt, key, value)
		restored.Set(key, value)
		return err
	})
	state, err := economy.Load(0, restored)
	if markErr != nil || err != nil {
		t.Fatal(markErr, err)
	}
	applyEntry := func(age time.Duration) {
		state.Apply(0, new(economy.EntryBuilder).Finish(restoredAt.Add(age), 0), new(economy.Output))
	}
	applyEntry(0)
	for range 10 * positionsPerMillisecond {
		state.Ledger().Append(&ledger.Entry{Kind: ledger.KindMint}, nil)
	}
	clock := celltime.NewClock()
	clock.Advance(0, restoredAt)
	l := &leader{engine: &Engine{time: celltime.NewSource(clock, 0)}, replica: &replica{State: state, hasSeenService: true}, isServing: true}
	for elapsed, expected := range map[time.Duration]bool{9 * time.Millisecond: false, 10 * time.Millisecond: true} {
		if l.engine.now = elapsed; l.canPropose() != expected {
			t.Errorf("%v after the last entry, canPropose is %t", elapsed, !expected)
		}
	}
	if applyEntry(10 * time.Millisecond); state.GetEntryDelay() != 0 {
		t.Errorf("delay = %v, expected none once the shard owns its positions", state.GetEntryDelay())
	}
}
