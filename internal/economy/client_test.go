package economy_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Tests write requests in the protobuf text format, and pass them through the
// API's translation.

const operator = "east:0"

// runPlacements runs a scenario with its players on one shard, on two shards
// of one region, and in two regions. Each player starts with 1,000 gold. The
// invariants must hold at the end.
func runPlacements(t *testing.T, scenario func(t *testing.T, w *world, ana, kai string)) {
	for name, shard := range map[string]topology.ShardID{"same_shard": 0, "across_shards": 1, "across_regions": topology.NewShardID(1, 0)} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t)
			scenario(t, w, w.addPlayer(0, 1000), w.addPlayer(shard, 1000))
		})
	}
}

// newCheckedWorld returns a world that is healed and audited when the test ends.
func newCheckedWorld(t *testing.T) *world {
	w := newWorld(t, testLayout, 1)
	t.Cleanup(func() {
		if !t.Failed() {
			w.checkInvariants()
			w.healNetwork()
			w.checkInvariants()
			w.checkDrained()
		}
	})
	return w
}

// newVersion3World is newCheckedWorld for the rules that serve until cluster version 4 is finalized.
func newVersion3World(t *testing.T) *world { return newCheckedWorldAt(t, format.Version3) }

func newUncheckedVersion3World(t *testing.T, seed uint64) *world {
	return newWorldAt(t, seed, format.Version3)
}

func newCheckedWorldAt(t *testing.T, version format.Version) *world {
	w := newCheckedWorld(t)
	w.setVersion(version)
	return w
}

func newWorldAt(t *testing.T, seed uint64, version format.Version) *world {
	w := newWorld(t, testLayout, seed)
	w.setVersion(version)
	return w
}

// runInServingVersions runs body once for each cluster version that serves requests.
func runInServingVersions(t *testing.T, body func(*testing.T, format.Version)) {
	for version := format.OldestServing; version <= format.Latest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			body(t, version)
		})
	}
}

// addPlayer creates a player on shard.
func (w *world) addPlayer(shard topology.ShardID, gold int64) string {
	id := topology.PlayerID{Region: shard.Region(), Account: uint64(w.keyCount+1) * 1000}
	for w.layout.GetShardMap().GetPlayerShard(id) != shard {
		id.Account++
	}
	name := w.layout.FormatPlayer(id)
	if gold == 0 {
		w.requireWrite("ok", name, "create_player {}")
	} else {
		w.mintAsset(name, "gold", gold)
	}
	return name
}

// newKey returns a UUIDv7 of the current time.
func (w *world) newKey() string {
	w.keyCount++
	milliseconds := w.now / 1000
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, w.keyCount)
}

func (w *world) translateWrite(player, key, text string) (*command.Command, *protocol.Error) {
	w.t.Helper()
	request := &sunreachv1.WriteRequest{}
	requireNoError(w.t, prototext.Unmarshal([]byte(text), request))
	if request.Player, request.IdempotencyKey = player, key; player == operator {
		request.Player = ""
	}
	translator := protocol.Translator{Layout: w.layout, Catalog: w.shards[0].leader.state.GetCatalog()}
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

// queueWrite adds a valid write to its shard's next entry.
func (w *world) queueWrite(player, key, format string, arguments ...any) command.KeyID {
	w.t.Helper()
	request, failure := w.translateWrite(player, key, fmt.Sprintf(format, arguments...))
	if failure != nil {
		w.t.Fatal(failure)
	}
	w.queueCommand(request)
	return request.Key
}

// requireKeyedWrite runs a write until the world is idle, and checks its code.
func (w *world) requireKeyedWrite(expectedCode, player, key, format string, arguments ...any) command.Result {
	w.t.Helper()
	id := w.queueWrite(player, key, format, arguments...)
	w.runUntilIdle()
	// The entry that follows a jump in time can outdate the lookup, which the engine then repeats.
	if result := w.results[id]; result.Code == command.CodeNeedsLookup && result.GetLookupTarget() == 0 {
		w.queueWrite(player, key, format, arguments...)
		w.runUntilIdle()
	}
	w.repeatIfTargetIsAbsent(player, key, fmt.Sprintf(format, arguments...))
	requireEqual(w.t, fmt.Sprintf(format, arguments...), w.results[id].Code.String(), expectedCode)
	return w.results[id]
}

func (w *world) requireWrite(expectedCode, player, format string, arguments ...any) command.Result {
	w.t.Helper()
	return w.requireKeyedWrite(expectedCode, player, w.newKey(), format, arguments...)
}

func (w *world) requireCode(key command.KeyID, expectedCode string) {
	w.t.Helper()
	requireEqual(w.t, "code", w.results[key].Code.String(), expectedCode)
}

func (w *world) countCodes(keys []command.KeyID) string {
	counts := map[string]int{}
	for _, key := range keys {
		counts[w.results[key].Code.String()]++
	}
	return strings.Trim(strings.TrimPrefix(fmt.Sprint(counts), "map"), "[]")
}

// mintAsset returns the first serial, if asset is unique.
func (w *world) mintAsset(player, asset string, quantity int64) uint64 {
	w.t.Helper()
	return w.requireWrite("ok", player, "mint {reason: 'test' amounts {asset: %q quantity: %d}}", asset, quantity).Reference
}

// listOre mints and lists ore for a minute. terms is a unit_price or an auction.
func (w *world) listOre(seller string, quantity int64, terms string) uint64 {
	w.t.Helper()
	w.mintAsset(seller, "ore", quantity)
	return w.requireWrite("ok", seller, "create_listing {item {asset: 'ore' quantity: %d} currency: 'gold' duration_ms: 60000 %s}", quantity, terms).Reference
}

const (
	transferFormat = "transfer {recipient: %q amounts {asset: 'gold' quantity: %d}}"
	buyFormat      = "buy {listing_id: %d quantity: %d currency: 'gold' max_unit_price: %d}"
	bidFormat      = "bid {listing_id: %d currency: 'gold' amount: %d}"
	cancelFormat   = "cancel_listing {listing_id: %d}"
)

func (w *world) sendQuery(format string, arguments ...any) *sunreachv1.ReadResponse {
	w.t.Helper()
	request := &sunreachv1.ReadRequest{}
	requireNoError(w.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), request))
	translator := protocol.Translator{Layout: w.layout, Catalog: w.shards[0].leader.state.GetCatalog()}
	id, _, failure := translator.ValidateRead(request)
	if failure != nil {
		w.t.Fatal(failure)
	}
	leader := &w.byID[id].leader
	response, readDisk := leader.reader.Query(request)
	if readDisk != nil {
		var err error
		response, err = readDisk(leader.store)
		requireNoError(w.t, err)
	}
	requireNoError(w.t, protocol.DecodeRows(response.GetPlayer()))
	return response
}

func (w *world) getPlayer(player string) *sunreachv1.Player {
	return w.sendQuery("get_player {player: %q include_listings: true}", player).GetPlayer()
}

func (w *world) getListing(id uint64) *sunreachv1.Listing {
	return w.sendQuery("get_listing {listing_id: %d}", id).GetListing()
}

func formatAmounts(prefix string, amounts []*sunreachv1.Amount) (fields []string) {
	for _, amount := range amounts {
		field := fmt.Sprintf("%s%s=%d", prefix, amount.GetAsset(), amount.GetQuantity())
		if amount.GetAttributes() != "" {
			field += "(" + amount.GetAttributes() + ")"
		}
		fields = append(fields, field)
	}
	return fields
}

// requireAssets compares a player with a summary such as "gold=5 held:gold=2 claimable:ore=1".
func (w *world) requireAssets(player, expected string) {
	w.t.Helper()
	response := w.getPlayer(player)
	fields := append(formatAmounts("", response.GetAvailable()), formatAmounts("held:", response.GetHeld())...)
	fields = append(fields, formatAmounts("claimable:", response.GetClaimable())...)
	requireEqual(w.t, "assets of "+player, strings.Join(fields, " "), expected)
}
