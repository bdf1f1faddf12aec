package economy_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// newPopulatedWorld returns a checkpointed world whose first shard has records of every type.
func newPopulatedWorld(t testing.TB) (w *world, ana string) {
	w = newWorld(t, testLayout, 1)
	ana, kai := w.addPlayer(0, 1000), w.addPlayer(westShard, 1000)
	w.openSwordTrade(ana, kai)
	w.requireWrite("ok", kai, bidFormat, w.listOre(ana, 2, "auction {starting_bid: 5}"), 5)
	w.requireWrite("ok", kai, buyFormat, w.listOre(ana, 1, "unit_price: 20"), 1, 20)
	w.requireWrite("ok", ana, bidFormat, w.listOre(kai, 2, "auction {starting_bid: 5}"), 5)
	w.requireWrite("ok", ana, buyDropFormat, w.createDrop("stock_count: 3 "+dropAuctionTerms))
	w.requireWrite("ok", operator, "set_switch {feature: FEATURE_MINT_REASON reason: 'exploit'}")
	w.isolateRegion(1, true)
	w.requireWrite("ok", ana, transferFormat, kai, 1)
	w.restartLeaders()
	return w, ana
}

func TestCheckpointIsTheStateAtItsBeginning(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	var players []string
	for range 3 {
		players = append(players, w.addPlayer(0, 0))
		w.mintAsset(players[len(players)-1], "sword", 400)
	}
	leader := &w.shards[0].leader
	expectedHash := leader.state.GetHash()
	leader.state.BeginCheckpoint()
	requireEqual(t, "the first step is the last", leader.state.ContinueCheckpoint() != nil, false)
	for _, player := range players {
		w.requireWrite("ok", player, "sink {reason: 'r' amounts {asset: 'sword' quantity: 1 serial: %d}}", w.getPlayer(player).GetAvailable()[0].GetSerial())
		w.requireWrite("ok", player, "claim_deliveries {}")
	}
	finishCheckpoint(leader.state, leader.store)
	loaded, err := economy.Load(0, leader.store)
	requireNoError(t, err)
	requireEqual(t, "hash", loaded.GetHash(), expectedHash)
	requireEqual(t, "the state changed", leader.state.GetHash() != expectedHash, true)
}

func TestLoadRejectsForeignRecords(t *testing.T) {
	t.Parallel()
	store := newWorld(t, testLayout, 1).shards[0].leader.store
	for expected, load := range map[string]func() (*economy.State, error){
		"belong to shard 0.0":      func() (*economy.State, error) { return economy.Load(1, store) },
		"header record is missing": func() (*economy.State, error) { return economy.Load(0, kv.NewMemory()) },
	} {
		if _, err := load(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestViewsAgreeWithQueries(t *testing.T) {
	t.Parallel()
	w, ana := newPopulatedWorld(t)
	leader := &w.shards[0].leader
	var summary []string
	requireNoError(t, leader.reader.VisitListingsAndTrades(leader.store,
		func(listing *sunreachv1.Listing) {
			requireEqual(t, "listing", listing.String(), w.getListing(listing.GetListingId()).String())
			if listing.GetSeller() == ana {
				summary = append(summary, listing.GetState().String())
			}
		},
		func(trade *sunreachv1.Trade) { summary = append(summary, trade.GetState()) }))
	requireEqual(t, "objects", fmt.Sprint(summary), "[LISTING_STATE_OPEN open LISTING_STATE_SOLD]")
	requireEqual(t, "drop count", len(leader.reader.ListDrops()), 1)
	for player := range leader.state.Players() {
		requireEqual(t, "version", player.Version, w.getPlayer(w.layout.FormatPlayer(player.ID)).GetVersion())
	}
}

// Derived data follows Output, and rebuilds from the scans, so both must agree.
func TestOutputsAgreeWithScans(t *testing.T) {
	t.Parallel()
	l := newWorkload(t, 7)
	for range 100 {
		for _, next := range l.generateAttempts() {
			l.queueWrite(next.player, next.key, "%s", next.text)
		}
		l.advanceTime(50 * time.Millisecond)
		l.collectResults()
	}
	for _, shard := range l.shards {
		replayed := replica{store: shard.leader.store} // It still holds only the genesis.
		state, err := economy.Load(shard.id, replayed.store)
		requireNoError(t, err)
		followed, scanned := map[string]string{}, map[string]string{}
		putListing := func(target map[string]string, image economy.ListingImage) {
			if target[fmt.Sprint(image.ID)] = fmt.Sprint(image); image.State != economy.ListingOpen {
				delete(target, fmt.Sprint(image.ID))
			}
		}
		putScore := func(target map[string]string, change economy.ScoreChange) {
			key := fmt.Sprint(change.Account, change.Asset, change.Kind)
			if target[key] = fmt.Sprint(change.Value); change.Value == 0 {
				delete(target, key)
			}
		}
		for index, entry := range shard.log {
			state.Apply(uint64(index+1), entry, &replayed.output)
			for _, image := range replayed.output.ListingChanges {
				putListing(followed, image)
			}
			for _, change := range replayed.output.ScoreChanges {
				putScore(followed, change)
			}
		}
		for cursor, isFirst := 0, true; isFirst || cursor != 0; isFirst = false {
			cursor = state.ScanListings(cursor, 2, func(image economy.ListingImage) { putListing(scanned, image) })
		}
		for cursor, isFirst := 0, true; isFirst || cursor != 0; isFirst = false {
			cursor = state.ScanScores(cursor, 1, func(change economy.ScoreChange) { putScore(scanned, change) })
		}
		if len(scanned) == 0 || !maps.Equal(followed, scanned) {
			t.Errorf("shard %s: outputs give %v, and scans give %v", shard.id, followed, scanned)
		}
	}
}

func TestFindResultKnowsOnlyRecordedKeys(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	ana, key := w.addPlayer(0, 10), w.newKey()
	findCode := func(quantity int) string {
		request, _ := w.translateWrite(ana, key, fmt.Sprintf(transferFormat, "west:1", quantity))
		result, isFound := w.shards[0].leader.state.FindResult(request.Append(nil), nil)
		return fmt.Sprint(result.Code, " ", isFound)
	}
	requireEqual(t, "before", findCode(1), "unspecified false")
	w.requireKeyedWrite("ok", ana, key, transferFormat, "west:1", 1)
	requireEqual(t, "retry", findCode(1), "ok true")
	requireEqual(t, "another payload", findCode(2), "key_conflict true")
}

// FuzzLoad replaces one state record. Load may fail, but must not panic.
func FuzzLoad(f *testing.F) {
	w, _ := newPopulatedWorld(f)
	store := w.shards[0].leader.store
	var keys [][]byte
	requireNoError(f, store.Scan([]byte{kv.SpaceState}, []byte{kv.SpaceState + 1}, func(key, value []byte) bool {
		f.Add(uint8(len(keys)), bytes.Clone(value))
		keys = append(keys, bytes.Clone(key))
		return true
	}))
	f.Fuzz(func(t *testing.T, index uint8, value []byte) {
		key, corrupted := keys[int(index)%len(keys)], store.Clone()
		original, _ := store.Get(key)
		corrupted.Set(key, value)
		if _, err := economy.Load(0, corrupted); err != nil && slices.Equal(original, value) {
			t.Errorf("intact records failed to load: %v", err)
		}
	})
}

// FuzzApplyCommand sends commands that the API would not. None may break an invariant.
func FuzzApplyCommand(f *testing.F) {
	w, ana := newPopulatedWorld(f)
	for _, text := range []string{
		fmt.Sprintf(transferFormat, "west:1", 1), fmt.Sprintf(buyFormat, 1, 1, 5), fmt.Sprintf(bidFormat, 1, 9), fmt.Sprintf(cancelFormat, 1),
		fmt.Sprintf(offerFormat, 3<<45|1, 5), fmt.Sprintf(buyDropFormat, 2<<45|1), fmt.Sprintf(controlDropFormat, 2<<45|1, "CANCEL"),
		"exchange {reason: 'r' sink {asset: 'gold' quantity: 1} mint {asset: 'sword' quantity: 2}}",
		"create_listing {item {asset: 'gold' quantity: 5} currency: 'gold' auction {starting_bid: 100} duration_ms: 5000}",
		"create_drop {item: 'sword' currency: 'gold' price: 1 stock_count: 2 " + dropAuctionTerms + "}",
	} {
		request, _ := w.translateWrite(ana, w.newKey(), text)
		f.Add(request.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		w, _ := newPopulatedWorld(t)
		if _, isUnknown := command.FindUnknownOperation(encoded); isUnknown {
			// Only in an entry of version 1 can it not be the operation of a later binary.
			requireUnappliedCommand(t, w, encoded)
			w.shards[0].builder.Version = format.Version1
		}
		w.shards[0].builder.AddCommand(encoded, nil)
		w.shards[0].queuedKeys = append(w.shards[0].queuedKeys, command.Peek(encoded).Key)
		w.commitEntry(w.shards[0])
		w.setVersion(format.Latest)
		w.healNetwork()
		w.advanceTime(time.Hour)
		w.checkInvariants()
		w.checkDrained()
	})
}

// requireUnappliedCommand checks that a replica stops before it applies any of an entry with encoded.
func requireUnappliedCommand(t *testing.T, w *world, encoded []byte) {
	var builder economy.EntryBuilder
	builder.AddCommand(encoded, nil)
	state := w.shards[0].leader.state
	hash := state.GetHash()
	defer func() {
		requireEqual(t, "the replica stops at the operation", strings.Contains(fmt.Sprint(recover()), "is unknown to this binary"), true)
		requireEqual(t, "hash", state.GetHash(), hash)
	}()
	state.Apply(uint64(len(w.shards[0].log)+1), builder.Finish(w.now.Add(time.Hour), 0), new(economy.Output))
}
