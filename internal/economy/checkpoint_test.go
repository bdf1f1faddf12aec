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
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// newPopulatedWorld returns a checkpointed world whose first shard has records of every type.
func newPopulatedWorld(t testing.TB) (w *economytest.World, ana string) {
	w = economytest.NewWorld(t, economytest.DefaultLayout, 1)
	ana, kai := w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
	w.OpenSwordTrade(ana, kai)
	w.RequireWrite("ok", kai, economytest.BidFormat, w.ListOre(ana, 2, "auction {starting_bid: 5}"), 5)
	w.RequireWrite("ok", kai, economytest.BuyFormat, w.ListOre(ana, 1, "unit_price: 20"), 1, 20)
	w.RequireWrite("ok", ana, economytest.BidFormat, w.ListOre(kai, 2, "auction {starting_bid: 5}"), 5)
	w.RequireWrite("ok", ana, economytest.BuyDropFormat, w.CreateDrop("stock_count: 3 "+economytest.DropAuctionTerms))
	w.RequireWrite("ok", economytest.Operator, "set_switch {feature: FEATURE_MINT_REASON reason: 'exploit'}")
	w.IsolateRegion(1, true)
	w.RequireWrite("ok", ana, economytest.TransferFormat, kai, 1)
	w.RestartLeaders()
	return w, ana
}

func TestCheckpointIsTheStateAtItsBeginning(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	var players []string
	for range 3 {
		players = append(players, w.AddPlayer(0, 0))
		w.MintAsset(players[len(players)-1], "sword", 400)
	}
	leader := &w.Shards[0].Leader
	expectedHash := leader.State.GetHash()
	leader.State.BeginCheckpoint()
	economytest.RequireEqual(t, "the first step is the last", leader.State.ContinueCheckpoint() != nil, false)
	for _, player := range players {
		w.RequireWrite("ok", player, "sink {reason: 'r' amounts {asset: 'sword' quantity: 1 serial: %d}}", w.GetPlayer(player).GetAvailable()[0].GetSerial())
		w.RequireWrite("ok", player, "claim_deliveries {}")
	}
	economytest.FinishCheckpoint(leader.State, leader.Store)
	loaded, err := economy.Load(0, leader.Store)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "hash", loaded.GetHash(), expectedHash)
	economytest.RequireEqual(t, "the state changed", leader.State.GetHash() != expectedHash, true)
}

func TestLoadRejectsForeignRecords(t *testing.T) {
	t.Parallel()
	store := economytest.NewWorld(t, economytest.DefaultLayout, 1).Shards[0].Leader.Store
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
	leader := &w.Shards[0].Leader
	var summary []string
	economytest.RequireNoError(t, leader.Reader.VisitListingsAndTrades(leader.Store,
		func(listing *sunreachv1.Listing) {
			economytest.RequireEqual(t, "listing", listing.String(), w.GetListing(listing.GetListingId()).String())
			if listing.GetSeller() == ana {
				summary = append(summary, listing.GetState().String())
			}
		},
		func(trade *sunreachv1.Trade) { summary = append(summary, trade.GetState()) }))
	economytest.RequireEqual(t, "objects", fmt.Sprint(summary), "[LISTING_STATE_OPEN open LISTING_STATE_SOLD]")
	economytest.RequireEqual(t, "drop count", len(leader.Reader.ListDrops()), 1)
	for player := range leader.State.Players() {
		economytest.RequireEqual(t, "version", player.Version, w.GetPlayer(w.Layout.FormatPlayer(player.ID)).GetVersion())
	}
}

// Derived data follows Output, and rebuilds from the scans, so both must agree.
func TestOutputsAgreeWithScans(t *testing.T) {
	t.Parallel()
	l := newWorkload(t, 7)
	for range 100 {
		for _, next := range l.generateAttempts() {
			l.QueueWrite(next.player, next.key, "%s", next.text)
		}
		l.AdvanceTime(50 * time.Millisecond)
		l.collectResults()
	}
	for _, shard := range l.Shards {
		replayed := economytest.Replica{Store: shard.Leader.Store} // It still holds only the genesis.
		state, err := economy.Load(shard.ID, replayed.Store)
		economytest.RequireNoError(t, err)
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
		for index, entry := range shard.Log {
			state.Apply(uint64(index+1), entry, &replayed.Output)
			for _, image := range replayed.Output.ListingChanges {
				putListing(followed, image)
			}
			for _, change := range replayed.Output.ScoreChanges {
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
			t.Errorf("shard %s: outputs give %v, and scans give %v", shard.ID, followed, scanned)
		}
	}
}

func TestFindResultKnowsOnlyRecordedKeys(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	ana, key := w.AddPlayer(0, 10), w.NewKey()
	findCode := func(quantity int) string {
		request, _ := w.TranslateWrite(ana, key, fmt.Sprintf(economytest.TransferFormat, "west:1", quantity))
		result, isFound := w.Shards[0].Leader.State.FindResult(request.Append(nil), nil)
		return fmt.Sprint(result.Code, " ", isFound)
	}
	economytest.RequireEqual(t, "before", findCode(1), "unspecified false")
	w.RequireKeyedWrite("ok", ana, key, economytest.TransferFormat, "west:1", 1)
	economytest.RequireEqual(t, "retry", findCode(1), "ok true")
	economytest.RequireEqual(t, "another payload", findCode(2), "key_conflict true")
}

// FuzzLoad replaces one state record. Load may fail, but must not panic.
func FuzzLoad(f *testing.F) {
	w, _ := newPopulatedWorld(f)
	store := w.Shards[0].Leader.Store
	var keys [][]byte
	economytest.RequireNoError(f, store.Scan([]byte{kv.SpaceState}, []byte{kv.SpaceState + 1}, func(key, value []byte) bool {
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
		fmt.Sprintf(economytest.TransferFormat, "west:1", 1), fmt.Sprintf(economytest.BuyFormat, 1, 1, 5), fmt.Sprintf(economytest.BidFormat, 1, 9), fmt.Sprintf(economytest.CancelFormat, 1),
		fmt.Sprintf(economytest.OfferFormat, 3<<45|1, 5), fmt.Sprintf(economytest.BuyDropFormat, 2<<45|1), fmt.Sprintf(economytest.ControlDropFormat, 2<<45|1, "CANCEL"),
		"exchange {reason: 'r' sink {asset: 'gold' quantity: 1} mint {asset: 'sword' quantity: 2}}",
		"create_listing {item {asset: 'gold' quantity: 5} currency: 'gold' auction {starting_bid: 100} duration_ms: 5000}",
		"create_drop {item: 'sword' currency: 'gold' price: 1 stock_count: 2 " + economytest.DropAuctionTerms + "}",
	} {
		request, _ := w.TranslateWrite(ana, w.NewKey(), text)
		f.Add(request.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		w, _ := newPopulatedWorld(t)
		if _, isUnknown := command.FindUnknownOperation(encoded); isUnknown {
			// Only in an entry of version 1 can it not be the operation of a later binary.
			requireUnappliedCommand(t, w, encoded)
			w.Shards[0].Builder.Version = format.Version1
		}
		w.Shards[0].Builder.AddCommand(encoded, nil)
		w.Shards[0].QueuedKeys = append(w.Shards[0].QueuedKeys, command.Peek(encoded).Key)
		w.CommitEntry(w.Shards[0])
		w.SetVersion(format.Latest)
		w.HealNetwork()
		w.AdvanceTime(time.Hour)
		w.CheckInvariants()
		w.CheckDrained()
	})
}

// requireUnappliedCommand checks that a replica stops before it applies any of an entry with encoded.
func requireUnappliedCommand(t *testing.T, w *economytest.World, encoded []byte) {
	var builder economy.EntryBuilder
	builder.AddCommand(encoded, nil)
	state := w.Shards[0].Leader.State
	hash := state.GetHash()
	defer func() {
		economytest.RequireEqual(t, "the replica stops at the operation", strings.Contains(fmt.Sprint(recover()), "is unknown to this binary"), true)
		economytest.RequireEqual(t, "hash", state.GetHash(), hash)
	}()
	state.Apply(uint64(len(w.Shards[0].Log)+1), builder.Finish(w.Now.Add(time.Hour), 0), new(economy.Output))
}
