package drop_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestDropTimesOutsideTheirLimitsAreErrors(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	tomorrow := w.Now.Add(24 * time.Hour)
	id := w.CreateDrop(fmt.Sprintf("stock_count: 1 opens_at: %d", tomorrow))
	requireError := func(field string, value hlc.Timestamp, format string, arguments ...any) {
		t.Helper()
		result := w.RequireWrite("invalid_argument", economytest.Operator, format, arguments...)
		message := protocol.BuildResultError(&result, w.Layout, nil).GetMessage()
		economytest.RequireEqual(t, message+" names the field and value", strings.HasPrefix(message, fmt.Sprintf("%s=%d ", field, value)), true)
	}
	for _, value := range []hlc.Timestamp{tomorrow / 1e6, tomorrow / 1e3, w.Now.Add(-3 * time.Hour), w.Now.Add(-61 * time.Second)} {
		requireError("opens_at", value, economytest.CreateDropFormat, fmt.Sprintf("stock_count: 1 opens_at: %d", value))
		requireError("opens_at", value, economytest.RescheduleFormat, id, value)
		requireError("announces_at", value, economytest.CreateDropFormat, fmt.Sprintf("stock_count: 1 opens_at: %d announces_at: %d", tomorrow, value))
	}
	requireError("announces_at", tomorrow, economytest.CreateDropFormat, fmt.Sprintf("stock_count: 1 announces_at: %d", tomorrow))
	_, failure := w.TranslateWrite(economytest.Operator, w.NewKey(), fmt.Sprintf(economytest.RescheduleFormat, id, tomorrow*1e3))
	economytest.RequireEqual(t, "a time in nanoseconds is an error", failure != nil, true)
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "scheduled")
	economytest.RequireEqual(t, "ID of the next drop", w.CreateDrop(fmt.Sprintf("stock_count: 1 opens_at: %d", w.Now.Add(-time.Minute))), id+1)
}

func TestRetryOfDropWithPastOpeningGetsItsResult(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	w.SetVersion(format.Version1)
	inSeconds, soon := fmt.Sprintf("stock_count: 1 opens_at: %d", w.Now/1e6), fmt.Sprintf("stock_count: 1 opens_at: %d", w.Now.Add(time.Second))
	first := w.RequireKeyedWrite("ok", economytest.Operator, "first", economytest.CreateDropFormat, inSeconds)
	w.SetVersion(format.Latest)
	second := w.RequireKeyedWrite("ok", economytest.Operator, "second", economytest.CreateDropFormat, soon)
	w.AdvanceTime(3 * time.Hour)
	economytest.RequireEqual(t, "first retry", w.RequireKeyedWrite("ok", economytest.Operator, "first", economytest.CreateDropFormat, inSeconds), first)
	economytest.RequireEqual(t, "second retry", w.RequireKeyedWrite("ok", economytest.Operator, "second", economytest.CreateDropFormat, soon), second)
	late := w.RequireKeyedWrite("invalid_argument", economytest.Operator, "third", economytest.CreateDropFormat, soon)
	economytest.RequireEqual(t, "outcome of a first attempt that arrives late", late.GetOutcome(), command.OutcomeRejected)
}

func TestAuctionWithItsExtensionsEndsWithinMaxListingDuration(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	seller, limit := w.AddPlayer(0, 1000), (48 * time.Hour).Milliseconds()
	w.MintAsset(seller, "ore", 9)
	for _, test := range []struct {
		duration, maxExtension int64
		code                   string
	}{{limit + 1, 0, "invalid_duration"}, {1000, limit, "invalid_duration"}, {limit, 1, "invalid_duration"}, {limit - 1, 1, "ok"}} {
		auction := fmt.Sprintf("auction {starting_bid: 10 extension_ms: %d max_extension_ms: %[1]d}", test.maxExtension)
		w.RequireWrite(test.code, seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}", test.duration, auction)
		w.RequireWrite(test.code, economytest.Operator, economytest.CreateDropFormat, fmt.Sprintf("auction_count: 1 auction_duration_ms: %d %s", test.duration, auction))
	}
}

func TestLedgerBoundInAnotherUnitIsAnError(t *testing.T) {
	t.Parallel()
	translator := protocol.Translator{Layout: economytest.DefaultLayout}
	for _, field := range []string{"start_timestamp", "end_timestamp"} {
		for value, isValid := range map[hlc.Timestamp]bool{1: true, economytest.StartTime / 1e6: false, economytest.StartTime / 1e3: false, economytest.StartTime: true, economytest.StartTime * 1e3: false, 1<<63 - 1: true} {
			request := &sunreachv1.ReadRequest{}
			economytest.RequireNoError(t, prototext.Unmarshal(fmt.Appendf(nil, "list_ledger_entries {player: 'east:1' %s: %d}", field, value), request))
			_, _, failure := translator.ValidateRead(request)
			economytest.RequireEqual(t, fmt.Sprintf("%s=%d is valid", field, value), failure == nil, isValid)
		}
	}
}

// The west learns of the earlier opening only after its auction has opened on the old schedule, or before.
func TestLateRescheduleLeavesAnAuctionItsWholeDuration(t *testing.T) {
	t.Parallel()
	for name, cutDuration := range map[string]time.Duration{"after_the_old_opening": time.Hour + 10*time.Second, "before_it": 30 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := economytest.NewCheckedWorld(t)
			bidder, opensAt := w.AddPlayer(topology.NewShardID(1, 0), 1000), w.Now.Add(time.Hour)
			id := w.CreateDrop(fmt.Sprintf("opens_at: %d %s", opensAt, economytest.DropAuctionTerms))
			auction := w.GetDrop(id).GetAuctionListingIds()[1]
			w.IsolateRegion(1, true)
			w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now)
			if w.AdvanceTime(cutDuration); w.Now > opensAt {
				w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 10)
			}
			w.HealNetwork()
			economytest.RequireEqual(t, "closes_at", w.GetListing(auction).GetClosesAt(), int64(opensAt.Add(time.Minute)))
			w.RequireWrite("ok", bidder, economytest.BidFormat, auction, 20)
		})
	}
}

func TestRegionWeightsNameEveryRegion(t *testing.T) {
	t.Parallel()
	w := economytest.NewWorld(t, economytest.DefaultLayout, 1)
	request := &sunreachv1.WriteRequest{}
	economytest.RequireNoError(t, prototext.Unmarshal(fmt.Appendf(nil, "idempotency_key: 'key' "+economytest.CreateDropFormat, "stock_count: 9"+formatWeights(w, 2)), request))
	translator := protocol.Translator{Layout: w.Layout, Catalog: w.Shards[0].Leader.State.GetCatalog(), Version: format.Latest}
	_, failure := translator.TranslateWrite(request)
	economytest.RequireEqual(t, "the error names the region", failure != nil && strings.Contains(failure.Message, `region="west"`), true)
}

func TestDropStateCountsItsAuctions(t *testing.T) {
	t.Parallel()
	for bidCount, expectedState := range map[int]string{1: "closed", 2: "sold_out"} {
		for stockCount := range 2 {
			w := economytest.NewCheckedWorld(t)
			id := w.CreateDrop(fmt.Sprintf("stock_count: %d auction_count: 2 auction {starting_bid: 10} auction_duration_ms: 60000", stockCount))
			buyDrop(w, id, 0, 1)
			before := w.GetDrop(id)
			economytest.RequireEqual(t, "state while the auctions are open", fmt.Sprint(before.GetState(), " ", before.GetOpenAuctionCount()), "open 2")
			for _, auction := range before.GetAuctionListingIds()[:bidCount] {
				w.RequireWrite("ok", w.AddPlayer(0, 100), economytest.BidFormat, auction, 10)
			}
			w.AdvanceTime(time.Minute)
			w.RestartLeaders()
			economytest.RequireEqual(t, "final state", w.GetDrop(id).GetState(), expectedState)
			economytest.RequireEqual(t, "version has increased", w.GetDrop(id).GetVersion() > before.GetVersion(), true)
		}
	}
}

// countIndexedListings returns the number of listings that a search index would load.
func countIndexedListings(w *economytest.World) (count int) {
	for _, shard := range w.Shards {
		shard.Leader.State.ScanListings(0, 1000, func(economy.ListingImage) { count++ })
	}
	return count
}

func TestUnannouncedDropLooksLikeNoDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(topology.NewShardID(1, 0), 1000)
	terms := fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d %s", w.Now.Add(time.Hour), w.Now.Add(2*time.Hour), economytest.DropAuctionTerms)
	id, cancelledID, closedID := w.CreateDrop(terms), w.CreateDrop(terms), w.CreateDrop(terms)
	requireHidden := func(id uint64) {
		t.Helper()
		w.RestartLeaders()
		auction := w.GetDrop(id).GetAuctionListingIds()[1]
		economytest.RequireEqual(t, "unannounced", w.GetDrop(id).GetUnannounced(), true)
		economytest.RequireEqual(t, "error of get_listing", w.SendQuery("get_listing {listing_id: %d}", auction).GetError().GetCode(), "listing_not_found")
		w.RequireWrite("drop_not_found", player, economytest.BuyDropFormat, id)
		w.RequireWrite("listing_not_found", player, economytest.BidFormat, auction, 10)
	}
	requireHidden(id)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, cancelledID, "CANCEL")
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, closedID, "CLOSE")
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now.Add(3*time.Hour))
	w.AdvanceTime(2*time.Hour - time.Microsecond)
	requireHidden(id)
	economytest.RequireEqual(t, "open listings in the feeds and in a snapshot", w.PublishedListingCount+countIndexedListings(w), 0)

	version := w.GetDrop(id).GetVersion()
	w.AdvanceTime(time.Microsecond)
	economytest.RequireEqual(t, "announced in a new version", !w.GetDrop(id).GetUnannounced() && w.GetDrop(id).GetVersion() > version, true)
	economytest.RequireEqual(t, "open listings in the feeds and in a snapshot", fmt.Sprint(w.PublishedListingCount, countIndexedListings(w)), "4 4")
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, w.Now.Add(5*time.Hour))
	w.RequireWrite("drop_not_open", player, economytest.BuyDropFormat, id)
	requireHidden(cancelledID)
	requireHidden(closedID)
}

// The requester's shard has not heard of the action, so only the deciding shard can reject.
func TestBucketAndAuctionObeyPauseAndClose(t *testing.T) {
	t.Parallel()
	for action, expectedCode := range map[string]string{"PAUSE": "drop_paused", "CLOSE": "drop_closed"} {
		for _, isBid := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/bid=%t", action, isBid), func(t *testing.T) {
				w := economytest.NewCheckedWorld(t)
				id := w.CreateDrop("stock_count: 6 " + economytest.DropAuctionTerms)
				decider, text := topology.ShardID(w.GetDrop(id).GetBuckets()[1].GetShard()), fmt.Sprintf(economytest.BuyDropFormat, id)
				if auction := w.GetDrop(id).GetAuctionListingIds()[1]; isBid {
					decider, text = w.Layout.GetShardMap().GetObjectShard(auction), fmt.Sprintf(economytest.BidFormat, auction, 10)
				}
				requester := topology.NewShardID(1, 1-decider.Index())
				player := w.AddPlayer(requester, 100)
				w.GetDelay = func(source, destination topology.ShardID) time.Duration {
					if destination == requester {
						return time.Second
					}
					return 0
				}
				w.QueueWrite(economytest.Operator, w.NewKey(), economytest.ControlDropFormat, id, action)
				w.RunUntilIdle()
				key := w.QueueWrite(player, w.NewKey(), "%s", text)
				w.RunUntilIdle()
				w.RequireCode(key, "pending")
				w.GetDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
				w.AdvanceTime(time.Second)
				w.RequireCode(key, expectedCode)
				w.RequireAssets(player, "gold=100")
			})
		}
	}
}

func TestAnyRegionCanStopADrop(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ creatorAction, cutOffAction, code, finalState string }{
		{"RESUME", "CANCEL", "drop_closed", "cancelled"}, {"CANCEL", "CLOSE", "drop_closed", "cancelled"},
		{"RESUME", "PAUSE", "drop_paused", "paused"}, {"CLOSE", "PAUSE", "drop_paused", "closed"},
	} {
		w := economytest.NewCheckedWorld(t)
		id := w.CreateDrop("stock_count: 6")
		w.IsolateRegion(0, true)
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, id, test.creatorAction)
		w.AdvanceTime(time.Second)
		w.RequireWrite("ok", "west:0", economytest.ControlDropFormat, id, test.cutOffAction)
		economytest.RequireEqual(t, "code in the south", w.CountCodes(buyDrop(w, id, 2, 1)), test.code+":1")
		w.RestartLeaders()
		version, state := w.GetDrop(id).GetVersion(), w.GetDrop(id).GetState()
		w.HealNetwork()
		for _, shard := range w.Shards {
			response, _ := shard.Leader.Reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{}})
			economytest.RequireEqual(t, "state on shard "+shard.ID.String(), response.GetDropPage().GetDrops()[0].GetState(), test.finalState)
		}
		economytest.RequireEqual(t, "version has increased", w.GetDrop(id).GetVersion() > version, state != test.finalState)
	}
}

func TestListOfDropsPagesCompletely(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	expected := map[uint64]bool{}
	for _, creator := range []string{economytest.Operator, "west:0", "south:0", "west:0", economytest.Operator} {
		expected[w.RequireWrite("ok", creator, economytest.CreateDropFormat, "stock_count: 1").Reference] = true
	}
	for query := (&sunreachv1.ListDropsRequest{PageSize: 2}); len(expected) > 0; {
		response, _ := w.Shards[1].Leader.Reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: query}})
		economytest.RequireEqual(t, "page size", len(response.GetDropPage().GetDrops()), min(2, len(expected)))
		for _, drop := range response.GetDropPage().GetDrops() {
			economytest.RequireEqual(t, "the drop is listed once", expected[drop.GetDropId()], true)
			delete(expected, drop.GetDropId())
		}
		query.PageToken = response.GetDropPage().GetNextPageToken()
		economytest.RequireEqual(t, "has next_page_token", query.GetPageToken() != "", len(expected) > 0)
	}
}

func TestResumedDropAuctionAcceptsBidsBeforeItCloses(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	firstBidder, secondBidder := w.AddPlayer(0, 1000), w.AddPlayer(topology.NewShardID(1, 0), 1000)
	dropID := w.CreateDrop(economytest.DropAuctionTerms)
	listingID := w.GetDrop(dropID).GetAuctionListingIds()[0]
	w.RequireWrite("ok", firstBidder, economytest.BidFormat, listingID, 10)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, "PAUSE")
	w.AdvanceTime(time.Minute)
	w.AdvanceTime(time.Minute - 50*time.Millisecond)
	w.RequireWrite("drop_paused", secondBidder, economytest.BidFormat, listingID, 900)
	w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, dropID, "RESUME")
	w.AdvanceTime(100 * time.Millisecond)
	// The auction had auction_duration_ms=60000, and has accepted bids for 100 ms in total.
	w.RequireWrite("ok", secondBidder, economytest.BidFormat, listingID, 900)
}

func TestEarlierOpeningsTogetherStayWithinTheLongestDuration(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	now := w.Now
	id := w.CreateDrop(fmt.Sprintf("auction_count: 1 auction_duration_ms: 60000 auction {starting_bid: 10} opens_at: %d announces_now: true", now.Add(81*time.Hour)))
	// max_listing_duration is 48 h. A postponement keeps the close too, unless it passes the latest opening.
	for _, step := range []struct {
		openingHours time.Duration
		expectedCode string
	}{{41, "ok"}, {1, "invalid_duration"}, {34, "ok"}, {33, "invalid_duration"}, {50, "ok"}, {33, "invalid_duration"}, {100, "ok"}, {52, "invalid_duration"}, {53, "ok"}} {
		w.RequireWrite(step.expectedCode, economytest.Operator, "control_drop {drop_id: %d action: DROP_ACTION_RESCHEDULE opens_at: %d}", id, now.Add(step.openingHours*time.Hour))
		w.RequireReload()
		scheduled := w.GetDrop(id)
		if duration := time.Duration(w.GetListing(scheduled.GetAuctionListingIds()[0]).GetClosesAt()-scheduled.GetTerms().GetOpensAt()) * time.Microsecond; duration > 48*time.Hour {
			t.Fatalf("after openingHours=%d the auction has duration=%v", step.openingHours, duration)
		}
	}
}

// A region that has missed a postponement may have a bid on such an auction, which then keeps its closes_at.
func TestEarlierOpeningsOfAHiddenDropOfVersion3StayWithinTheLongestDuration(t *testing.T) {
	t.Parallel()
	w := economytest.NewVersion3World(t)
	now := w.Now
	terms := fmt.Sprintf("auction_count: 1 auction_duration_ms: 60000 auction {starting_bid: 10} opens_at: %d announces_at: %[1]d", now.Add(81*time.Hour))
	olderID := w.CreateDrop(terms)
	w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, olderID, now.Add(82*time.Hour))
	w.FinalizeVersion(format.Latest)
	for id, expectedCode := range map[uint64]string{olderID: "invalid_duration", w.CreateDrop(terms): "ok"} {
		w.RequireWrite("ok", economytest.Operator, economytest.RescheduleFormat, id, now.Add(41*time.Hour))
		w.RequireWrite(expectedCode, economytest.Operator, economytest.RescheduleFormat, id, now.Add(time.Hour))
	}
}
