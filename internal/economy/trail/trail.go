// Package trail is a shard's permanent record of the operators' actions, with
// their parameters and outcomes.
//
// A pending action is part of the state. A decided one is written once to
// kv.SpaceHistory, and the state keeps a summary of those, which an audit checks.
package trail

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordTrail = 'o'

// summaryKey is also the prefix of the pending actions' keys. storedPrefix precedes a Position.
var summaryKey, storedPrefix = []byte{kv.SpaceState, recordTrail}, []byte{kv.SpaceHistory, recordTrail}

// Position identifies an action in the world. In ascending order of bytes, the newest comes first.
type Position [18]byte

// GetFirstPosition returns the position that precedes every action at or before timestamp.
func GetFirstPosition(timestamp hlc.Timestamp) (first Position) {
	binary.BigEndian.PutUint64(first[:], ^uint64(timestamp))
	return first
}

// Action is one executed command of an operator.
type Action struct {
	Position  Position
	Timestamp hlc.Timestamp
	Player    topology.PlayerID
	Caller    []byte
	// Request is command.Command.OperatorRequest.
	Request []byte
	Result  command.Result
}

func (a *Action) append(buffer []byte) []byte {
	buffer = command.AppendPlayer(binary.AppendUvarint(append(buffer, a.Position[:]...), uint64(a.Timestamp)), a.Player)
	return a.Result.Append(wire.AppendBytes(wire.AppendBytes(buffer, a.Caller), a.Request))
}

func readAction(decoder *wire.Decoder) (action Action) {
	copy(action.Position[:], decoder.ReadFixed(len(action.Position)))
	action.Timestamp, action.Player = hlc.Timestamp(decoder.ReadUvarint()), command.ReadPlayer(decoder)
	action.Caller, action.Request = bytes.Clone(decoder.ReadBytes()), bytes.Clone(decoder.ReadBytes())
	action.Result.Decode(decoder)
	return action
}

// Summary has the number of stored actions, and the sum of their hashes.
type Summary struct{ Count, Hash uint64 }

// AddRecord includes the value of a key that IsStoredKey accepts.
func (s *Summary) AddRecord(value []byte) { s.Count, s.Hash = s.Count+1, s.Hash+xxhash.Sum64(value) }

// IsStoredKey reports whether key is the store key of a decided action.
func IsStoredKey(key []byte) bool { return bytes.HasPrefix(key, storedPrefix) }

// Trail has the actions of one replica. An Action is never modified, so a View may share it.
type Trail struct {
	context *apply.Context
	stored  Summary
	pending map[command.KeyID]*cachedAction
	cache   actionCache
	// isSummaryDirty says that an action was stored since the last BeginCheckpoint.
	isSummaryDirty bool
}

// New returns an empty trail, and registers its records.
func New(context *apply.Context) *Trail {
	t := &Trail{context: context, pending: map[command.KeyID]*cachedAction{}}
	context.Records.Register(recordTrail, t)
	return t
}

// GetSummary returns what the store must have, once the state is checkpointed.
func (t *Trail) GetSummary() Summary { return t.stored }

// AddAction records request, which has been executed with result.
func (t *Trail) AddAction(request *command.Command, result command.Result) {
	added := &Action{
		Timestamp: t.context.Clock.Timestamp, Player: request.Player,
		Caller: bytes.Clone(request.Caller), Request: bytes.Clone(request.OperatorRequest), Result: result,
	}
	added.Position = GetFirstPosition(added.Timestamp)
	binary.BigEndian.PutUint16(added.Position[8:], uint16(t.context.Shard))
	binary.BigEndian.PutUint64(added.Position[10:], ^(t.stored.Count + uint64(len(t.pending))))
	cached := t.cache.addAction(added)
	if result.Code != command.CodePending {
		t.storeAction(cached, added)
		return
	}
	t.pending[request.Key] = cached
	t.context.Records.Next.Set(formatPendingKey(request.Key), added.append(nil))
}

// HasPendingActions reports whether CompleteAction can have any effect.
func (t *Trail) HasPendingActions() bool { return len(t.pending) > 0 }

// CompleteAction records the final result of key, if that is a pending action's.
func (t *Trail) CompleteAction(key command.KeyID, result command.Result) {
	if pending := t.pending[key]; pending != nil {
		delete(t.pending, key)
		t.context.Records.Next.Delete(formatPendingKey(key))
		decided := *pending.Load()
		decided.Result = result
		t.storeAction(pending, &decided)
	}
}

func (t *Trail) storeAction(cached *cachedAction, decided *Action) {
	encoded := decided.append(nil)
	t.stored.AddRecord(encoded)
	t.context.Records.Next.Set(slices.Concat(storedPrefix, decided.Position[:]), encoded)
	t.cache.setDecided(cached, decided)
	t.isSummaryDirty = true
}

func formatPendingKey(key command.KeyID) []byte {
	return command.AppendKeyID(slices.Clone(summaryKey), key)
}

// LoadRecord implements records.Set.
func (t *Trail) LoadRecord(key []byte, decoder *wire.Decoder) {
	if len(key) == 0 {
		t.stored = Summary{decoder.ReadUvarint(), decoder.ReadUvarint()}
		return
	}
	keyDecoder, loaded := wire.NewDecoder(key), readAction(decoder)
	t.pending[command.ReadKeyID(&keyDecoder)] = t.cache.addAction(&loaded)
}

// BeginCheckpoint implements records.Set.
func (t *Trail) BeginCheckpoint(batch *kv.Batch) {
	if t.cache.beginCheckpoint(); t.isSummaryDirty {
		t.isSummaryDirty = false
		t.visitSummary(batch.Set)
	}
}

func (t *Trail) visitSummary(visit func(key, value []byte)) {
	if t.stored.Count > 0 {
		visit(summaryKey, records.AppendIntegers(nil, t.stored.Count, t.stored.Hash))
	}
}

// VisitRecords implements records.Set.
func (t *Trail) VisitRecords(visit func(key, value []byte)) {
	t.visitSummary(visit)
	for key, pending := range t.pending {
		visit(formatPendingKey(key), pending.Load().append(nil))
	}
}
