package economytest

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/settings"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Operator is the account whose writes have no player, and execute on the first region's control shard.
const Operator = "east:0"

// AddPlayer creates a player on shard.
func (w *World) AddPlayer(shard topology.ShardID, gold int64) string {
	id := topology.PlayerID{Region: shard.Region(), Account: uint64(w.keyCount+1) * 1000}
	for w.Layout.GetShardMap().GetPlayerShard(id) != shard {
		id.Account++
	}
	name := w.Layout.FormatPlayer(id)
	if gold == 0 {
		w.RequireWrite("ok", name, "create_player {}")
	} else {
		w.MintAsset(name, "gold", gold)
	}
	return name
}

// NewKey returns a UUIDv7 of the current time.
func (w *World) NewKey() string {
	w.keyCount++
	milliseconds := w.Now / 1000
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, w.keyCount)
}

// TranslateWrite returns the command for a WriteRequest in the text format, or the API's error.
func (w *World) TranslateWrite(player, key, text string) (*command.Command, *protocol.Error) {
	w.T.Helper()
	request := &sunreachv1.WriteRequest{}
	RequireNoError(w.T, prototext.Unmarshal([]byte(text), request))
	if request.Player, request.IdempotencyKey = player, key; player == Operator {
		request.Player = ""
	}
	translator := protocol.Translator{Layout: w.Layout, Catalog: w.Shards[0].Leader.State.GetCatalog()}
	translator.FillSeed = func(seed []byte) { copy(seed, key) }
	translated, failure := translator.TranslateWrite(request)
	if failure == nil {
		// The first release had none of these fields, and the tests that need one set it.
		translated.CanonicalKey, translated.VariantKey, translated.IsVariantKnown = command.KeyID{}, command.KeyID{}, false
		translated.OperatorRequest = nil
		if len(translated.PartialCatalog) == 0 {
			translated.CatalogOmissions, translated.IsPruningConfirmed = catalog.Omissions{}, false
		}
	}
	return translated, failure
}

// QueueWrite adds a valid write to its shard's next entry.
func (w *World) QueueWrite(player, key, format string, arguments ...any) command.KeyID {
	w.T.Helper()
	request, failure := w.TranslateWrite(player, key, fmt.Sprintf(format, arguments...))
	if failure != nil {
		w.T.Fatal(failure)
	}
	w.QueueCommand(request)
	return request.Key
}

// RequireKeyedWrite runs a write until the world is idle, and checks its code.
func (w *World) RequireKeyedWrite(expectedCode, player, key, format string, arguments ...any) command.Result {
	w.T.Helper()
	id := w.QueueWrite(player, key, format, arguments...)
	w.RunUntilIdle()
	// The entry that follows a jump in time can outdate the lookup, which the engine then repeats.
	if result := w.Results[id]; result.Code == command.CodeNeedsLookup && result.GetLookupTarget() == 0 {
		w.QueueWrite(player, key, format, arguments...)
		w.RunUntilIdle()
	}
	w.repeatIfTargetIsAbsent(player, key, fmt.Sprintf(format, arguments...))
	RequireEqual(w.T, fmt.Sprintf(format, arguments...), w.Results[id].Code.String(), expectedCode)
	return w.Results[id]
}

// RequireWriteWithDefaultKey is RequireKeyedWrite through a node that knows of format.Latest, and so sets command.Command.DefaultKey.
func (w *World) RequireWriteWithDefaultKey(expectedCode, player, key, textFormat string, arguments ...any) command.Result {
	w.T.Helper()
	request, failure := w.TranslateWrite(player, key, fmt.Sprintf(textFormat, arguments...))
	if failure != nil {
		w.T.Fatal(failure)
	}
	request.SetDefaultKey(key, format.Latest)
	return w.RequireOperatorWrite(expectedCode, request)
}

// RequireWrite is RequireKeyedWrite with a new key.
func (w *World) RequireWrite(expectedCode, player, format string, arguments ...any) command.Result {
	w.T.Helper()
	return w.RequireKeyedWrite(expectedCode, player, w.NewKey(), format, arguments...)
}

// RequireCode checks the code of the latest result of key.
func (w *World) RequireCode(key command.KeyID, expectedCode string) {
	w.T.Helper()
	RequireEqual(w.T, "code", w.Results[key].Code.String(), expectedCode)
}

// CountCodes returns the number of keys with each code, such as "ok:1 sold_out:2".
func (w *World) CountCodes(keys []command.KeyID) string {
	counts := map[string]int{}
	for _, key := range keys {
		counts[w.Results[key].Code.String()]++
	}
	return strings.Trim(strings.TrimPrefix(fmt.Sprint(counts), "map"), "[]")
}

// MintAsset returns the first serial, if asset is unique.
func (w *World) MintAsset(player, asset string, quantity int64) uint64 {
	w.T.Helper()
	return w.RequireWrite("ok", player, "mint {reason: 'test' amounts {asset: %q quantity: %d}}", asset, quantity).Reference
}

const (
	// TransferFormat takes a recipient and a quantity of gold.
	TransferFormat = "transfer {recipient: %q amounts {asset: 'gold' quantity: %d}}"
	// BuyFormat takes a listing's ID, a quantity and a maximum unit price.
	BuyFormat = "buy {listing_id: %d quantity: %d currency: 'gold' max_unit_price: %d}"
	// BidFormat takes a listing's ID and an amount of gold.
	BidFormat = "bid {listing_id: %d currency: 'gold' amount: %d}"
	// CancelFormat takes a listing's ID.
	CancelFormat = "cancel_listing {listing_id: %d}"
)

// CompensateFormat takes the ID of a ledger entry, and sinks 1 gold.
const CompensateFormat = "compensate {corrected_entry_id: %d additional: true reason: 'exploit' sink {asset: 'gold' quantity: 1}}"

// repeatIfTargetIsAbsent does what the engine does for a write whose shard asks a drop's creator.
func (w *World) repeatIfTargetIsAbsent(player, key, text string) {
	request, _ := w.TranslateWrite(player, key, text)
	shard, result := w.ByID[w.Layout.GetShardMap().GetPlayerShard(request.Player)], w.Results[request.Key]
	lookup := shard.Leader.Reader.PrepareDropLookup(result.GetLookupTarget())
	if lookup == nil {
		return
	}
	if response, _ := w.ByID[lookup.Owner].Leader.Reader.Query(lookup.Query); lookup.IsAbsent(response) {
		shard.Builder.AddCommandWithAbsentTarget(request.Append(nil), nil)
		shard.QueuedKeys = append(shard.QueuedKeys, request.Key)
		w.RunUntilIdle()
	}
}

// LowerCaseUUID is a version 4 UUID, which is an opaque idempotency key.
const LowerCaseUUID = "9b2e6f0a-1c3d-4e5f-8a7b-0c1d2e3f4a5b"

// KeyedWrite is a write whose redirects the test follows, as the engine does.
type KeyedWrite struct {
	Player, Key, Text string
	IsByPlayer        bool
	// IsFromOldNode encodes the write as a node that still knows only format.Version1.
	IsFromOldNode bool
	// Modify, if set, changes the translated command.
	Modify func(*command.Command)
}

// RequireRedirectedWrite checks the code of RunRedirectedWrite.
func (w *World) RequireRedirectedWrite(expectedCode string, write KeyedWrite) command.Result {
	w.T.Helper()
	result := w.RunRedirectedWrite(write)
	RequireEqual(w.T, fmt.Sprintf("%+v", write), result.Code.String(), expectedCode)
	return result
}

// RunRedirectedWrite runs write until its result is neither a key redirect nor a step of a probe.
func (w *World) RunRedirectedWrite(write KeyedWrite) command.Result {
	w.T.Helper()
	request, failure := w.TranslateWrite(write.Player, write.Key, write.Text)
	if failure != nil {
		w.T.Fatal(failure)
	}
	if write.IsByPlayer {
		request.Caller = []byte(command.PlayerCaller)
	}
	w.isNodeOutdated = write.IsFromOldNode
	defer func() { w.isNodeOutdated = false }()
	if !write.IsFromOldNode {
		request.IsVariantKnown = !request.Key.IsTimed() && w.Shards[0].Builder.Version != format.Version1 && w.Shards[0].Builder.Version != format.Version2
		request.CanonicalKey, request.VariantKey = command.NewCanonicalKeyID(request.Player, write.Key), command.NewVariantKeyID(request.Player, write.Key)
	}
	if write.Modify != nil {
		write.Modify(request)
	}
	// A jump in time or in the version would outdate the lookup.
	w.CommitEntry(w.ByID[w.Layout.GetShardMap().GetPlayerShard(request.Player)])
	call := rpc.Call{Command: request.Append(nil), IdempotencyKey: []byte(write.Key)}
	callRouter{w}.ResumeCall(&call)
	return call.Result
}

// RequireProbedWrite is RequireRedirectedWrite for a service's write of a player who has moved.
func (w *World) RequireProbedWrite(expectedCode, player, key, format string, arguments ...any) command.Result {
	w.T.Helper()
	return w.RequireRedirectedWrite(expectedCode, KeyedWrite{Player: player, Key: key, Text: fmt.Sprintf(format, arguments...)})
}

// SetFrozen freezes or unfreezes player.
func (w *World) SetFrozen(player string, isFrozen bool) command.Result {
	w.T.Helper()
	return w.RequireWrite("ok", player, "freeze_player {frozen: %t}", isFrozen)
}

// BroadcastWrite returns once the operator's write has been confirmed or has timed out.
func (w *World) BroadcastWrite(format string, arguments ...any) {
	w.T.Helper()
	key := w.QueueWrite(Operator, w.NewKey(), format, arguments...)
	w.RunUntilIdle()
	w.SendCatalogParts(key)
	w.AdvanceTime(5 * time.Second)
	w.RequireCode(key, "ok")
}

// SendCatalogParts advances the time while the write with key is a catalog update that has parts left to send.
func (w *World) SendCatalogParts(key command.KeyID) {
	const partInterval = 20 * time.Millisecond
	origin := w.ByID[settings.GetCatalogShard(w.Layout)]
	for w.Results[key].Code == command.CodePending && origin.Leader.State.GetNextDeadline() == w.GetCellTime(origin.ID).Add(partInterval) {
		w.AdvanceTime(partInterval)
	}
}

// EncodeOperatorWrite returns the command that a node with the current catalog makes of an operator's request.
func (w *World) EncodeOperatorWrite(key, text string) *command.Command {
	w.T.Helper()
	request := &sunreachv1.WriteRequest{}
	RequireNoError(w.T, prototext.Unmarshal([]byte(text), request))
	request.IdempotencyKey = key
	translator := protocol.Translator{Layout: w.Layout, Catalog: w.Shards[0].Leader.State.GetCatalog(), Version: format.Latest, HasOperatorToken: true}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		w.T.Fatal(failure)
	}
	translated.Caller = []byte("support-7")
	return translated
}

// RequireOperatorWrite runs a command of EncodeOperatorWrite until the world is idle, and checks its code.
func (w *World) RequireOperatorWrite(expectedCode string, request *command.Command) command.Result {
	w.T.Helper()
	w.QueueCommand(request)
	w.RunUntilIdle()
	w.RequireCode(request.Key, expectedCode)
	return w.Results[request.Key]
}
