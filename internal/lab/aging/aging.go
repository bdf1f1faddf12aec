// Package aging builds the shards of a world that has run for a long time, by
// applying writes to the state machine without a log, a network or followers.
package aging

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// shardBytesPerSecond is the rate at which a shard's history grows at full scale.
	shardBytesPerSecond = 750_000
	playersPerShard     = 500
	commandsPerEntry    = 2048
	// Of the writes, one in opaqueKeyInterval has a key that never expires.
	opaqueKeyInterval = 50
	// creditCount gives a write about as many bytes of ledger as one of a real mix has, with its messages.
	creditCount = 12
)

// Source builds shards. Every call for a shard gives the same records.
type Source struct {
	Layout  topology.Layout
	Catalog *catalog.Catalog
	// End is the time of the last write.
	End time.Time
	// SizeBytes is the least amount of history of each shard: ledger pages and idempotency keys.
	SizeBytes int64
}

// WriteShard is a replication.ShardSource.
func (s Source) WriteShard(shard topology.ShardID, write func(*kv.Batch) error) (index uint64, err error) {
	genesis, stored := economy.NewGenesis(shard, s.Layout, s.Catalog), kv.NewMemory()
	stored.Apply(genesis)
	state, err := economy.Load(shard, stored)
	if err != nil {
		return 0, err
	}
	if err := write(genesis); err != nil {
		return 0, err
	}
	writer := &shardWriter{state: state, genesis: stored, random: rand.New(rand.NewPCG(uint64(shard), 0)), players: s.listPlayers(shard)}
	writer.mint = command.Command{Operation: command.OperationMint, Credits: s.listCredits(), Caller: []byte("aging")}
	for writtenBytes := int64(0); writtenBytes < s.SizeBytes; {
		index++
		age := time.Duration(float64(s.SizeBytes-writtenBytes) / shardBytesPerSecond * float64(time.Second))
		batch, err := writer.applyEntry(index, hlc.FromTime(s.End.Add(-age)))
		if err != nil {
			return 0, err
		}
		for mutation := range batch.All() {
			if mutation.Kind == kv.MutationSet && mutation.Key[0] == kv.SpaceHistory {
				writtenBytes += int64(len(mutation.Key) + len(mutation.Value))
			}
		}
		if err := write(batch); err != nil {
			return 0, err
		}
	}
	return index, nil
}

func (s Source) listPlayers(shard topology.ShardID) (players []topology.PlayerID) {
	shards := s.Layout.GetShardMap()
	for account := uint64(1); len(players) < playersPerShard; account++ {
		if player := (topology.PlayerID{Region: shard.Region(), Account: account}); shards.GetPlayerShard(player) == shard {
			players = append(players, player)
		}
	}
	return players
}

func (s Source) listCredits() (credits []command.Amount) {
	const minBalanceLimit = 1 << 30
	for _, asset := range s.Catalog.ListAssets() {
		if asset.Kind != catalog.KindUnique && asset.BalanceLimit >= minBalanceLimit && len(credits) < creditCount {
			credits = append(credits, command.Amount{Asset: asset.ID, Quantity: 1})
		}
	}
	return credits
}

type shardWriter struct {
	state *economy.State
	// genesis answers the lookups of keys, all of which are new.
	genesis kv.Reader
	random  *rand.Rand
	players []topology.PlayerID
	mint    command.Command
	builder economy.EntryBuilder
	output  economy.Output
	encoded []byte
}

// applyEntry returns the checkpoint after one more entry.
func (w *shardWriter) applyEntry(index uint64, now hlc.Timestamp) (*kv.Batch, error) {
	w.builder.Reset()
	for number := range commandsPerEntry {
		if err := w.addMint(now, number%opaqueKeyInterval == 0); err != nil {
			return nil, err
		}
	}
	w.state.Apply(index, w.builder.Finish(now, 0), &w.output)
	for _, result := range w.output.Results {
		if result.Code != command.CodeOK {
			return nil, fmt.Errorf("a mint of credits=%v has code=%v, so the catalog does not suit an aged world", w.mint.Credits, result.Code)
		}
	}
	return w.state.TakeCheckpoint(), nil
}

func (w *shardWriter) addMint(now hlc.Timestamp, hasOpaqueKey bool) (err error) {
	const keyTimeShift, maxKeyAge = 15, time.Second
	keyTime := now.Add(-time.Duration(w.random.Int64N(int64(maxKeyAge)))).Time()
	w.mint.Key = command.KeyID{High: uint64(keyTime.UnixMilli())<<keyTimeShift | w.random.Uint64N(1<<keyTimeShift), Low: w.random.Uint64()}
	if hasOpaqueKey {
		w.mint.Key = command.KeyID{High: w.random.Uint64(), Low: w.mint.Key.Low}.GetPermanentID()
	}
	w.mint.Player, w.mint.Reason = w.players[w.random.IntN(len(w.players))], []byte("quest")
	w.encoded = w.mint.Append(w.encoded[:0])
	var evidence []byte
	if lookUp := w.state.PrepareLookup(command.Peek(w.encoded)); lookUp != nil {
		evidence, err = lookUp(w.genesis)
	}
	w.builder.AddCommand(w.encoded, evidence)
	return err
}
