package economy_test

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
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	createDropFormat = "create_drop {item: 'sword' currency: 'gold' price: 100 %s}"
	rescheduleFormat = "control_drop {drop_id: %d action: DROP_ACTION_RESCHEDULE opens_at: %d}"
)

func TestDropTimesOutsideTheirLimitsAreErrors(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	tomorrow := w.now.Add(24 * time.Hour)
	id := w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d", tomorrow))
	requireError := func(field string, value hlc.Timestamp, format string, arguments ...any) {
		t.Helper()
		result := w.requireWrite("invalid_argument", operator, format, arguments...)
		message := protocol.BuildResultError(&result, w.layout, nil).GetMessage()
		requireEqual(t, message+" names the field and value", strings.HasPrefix(message, fmt.Sprintf("%s=%d ", field, value)), true)
	}
	for _, value := range []hlc.Timestamp{tomorrow / 1e6, tomorrow / 1e3, w.now.Add(-3 * time.Hour), w.now.Add(-61 * time.Second)} {
		requireError("opens_at", value, createDropFormat, fmt.Sprintf("stock_count: 1 opens_at: %d", value))
		requireError("opens_at", value, rescheduleFormat, id, value)
		requireError("announces_at", value, createDropFormat, fmt.Sprintf("stock_count: 1 opens_at: %d announces_at: %d", tomorrow, value))
	}
	requireError("announces_at", tomorrow, createDropFormat, fmt.Sprintf("stock_count: 1 announces_at: %d", tomorrow))
	_, failure := w.translateWrite(operator, w.newKey(), fmt.Sprintf(rescheduleFormat, id, tomorrow*1e3))
	requireEqual(t, "a time in nanoseconds is an error", failure != nil, true)
	requireEqual(t, "state", w.getDrop(id).GetState(), "scheduled")
	requireEqual(t, "ID of the next drop", w.createDrop(fmt.Sprintf("stock_count: 1 opens_at: %d", w.now.Add(-time.Minute))), id+1)
}

func TestRetryOfDropWithPastOpeningGetsItsResult(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	w.setVersion(format.Version1)
	inSeconds, soon := fmt.Sprintf("stock_count: 1 opens_at: %d", w.now/1e6), fmt.Sprintf("stock_count: 1 opens_at: %d", w.now.Add(time.Second))
	first := w.requireKeyedWrite("ok", operator, "first", createDropFormat, inSeconds)
	w.setVersion(format.Latest)
	second := w.requireKeyedWrite("ok", operator, "second", createDropFormat, soon)
	w.advanceTime(3 * time.Hour)
	requireEqual(t, "first retry", w.requireKeyedWrite("ok", operator, "first", createDropFormat, inSeconds), first)
	requireEqual(t, "second retry", w.requireKeyedWrite("ok", operator, "second", createDropFormat, soon), second)
	late := w.requireKeyedWrite("invalid_argument", operator, "third", createDropFormat, soon)
	requireEqual(t, "outcome of a first attempt that arrives late", late.GetOutcome(), command.OutcomeRejected)
}

func TestAuctionWithItsExtensionsEndsWithinMaxListingDuration(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	seller, limit := w.addPlayer(0, 1000), (48 * time.Hour).Milliseconds()
	w.mintAsset(seller, "ore", 9)
	for _, test := range []struct {
		duration, maxExtension int64
		code                   string
	}{{limit + 1, 0, "invalid_duration"}, {1000, limit, "invalid_duration"}, {limit, 1, "invalid_duration"}, {limit - 1, 1, "ok"}} {
		auction := fmt.Sprintf("auction {starting_bid: 10 extension_ms: %d max_extension_ms: %[1]d}", test.maxExtension)
		w.requireWrite(test.code, seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}", test.duration, auction)
		w.requireWrite(test.code, operator, createDropFormat, fmt.Sprintf("auction_count: 1 auction_duration_ms: %d %s", test.duration, auction))
	}
}

func TestLedgerBoundInAnotherUnitIsAnError(t *testing.T) {
	t.Parallel()
	translator := protocol.Translator{Layout: testLayout}
	for _, field := range []string{"start_timestamp", "end_timestamp"} {
		for value, isValid := range map[hlc.Timestamp]bool{1: true, startTime / 1e6: false, startTime / 1e3: false, startTime: true, startTime * 1e3: false, 1<<63 - 1: true} {
			request := &sunreachv1.ReadRequest{}
			requireNoError(t, prototext.Unmarshal(fmt.Appendf(nil, "list_ledger_entries {player: 'east:1' %s: %d}", field, value), request))
			_, _, failure := translator.ValidateRead(request)
			requireEqual(t, fmt.Sprintf("%s=%d is valid", field, value), failure == nil, isValid)
		}
	}
}

// The west learns of the earlier opening only after its auction has opened on the old schedule, or before.
func TestLateRescheduleLeavesAnAuctionItsWholeDuration(t *testing.T) {
	t.Parallel()
	for name, cutDuration := range map[string]time.Duration{"after_the_old_opening": time.Hour + 10*time.Second, "before_it": 30 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t)
			bidder, opensAt := w.addPlayer(topology.NewShardID(1, 0), 1000), w.now.Add(time.Hour)
			id := w.createDrop(fmt.Sprintf("opens_at: %d %s", opensAt, dropAuctionTerms))
			auction := w.getDrop(id).GetAuctionListingIds()[1]
			w.isolateRegion(1, true)
			w.requireWrite("ok", operator, rescheduleFormat, id, w.now)
			if w.advanceTime(cutDuration); w.now > opensAt {
				w.requireWrite("ok", bidder, bidFormat, auction, 10)
			}
			w.healNetwork()
			requireEqual(t, "closes_at", w.getListing(auction).GetClosesAt(), int64(min(opensAt, w.now).Add(time.Minute)))
			w.requireWrite("ok", bidder, bidFormat, auction, 20)
		})
	}
}

func TestRegionWeightsNameEveryRegion(t *testing.T) {
	t.Parallel()
	w := newWorld(t, testLayout, 1)
	request := &sunreachv1.WriteRequest{}
	requireNoError(t, prototext.Unmarshal(fmt.Appendf(nil, "idempotency_key: 'key' "+createDropFormat, "stock_count: 9"+w.formatWeights(2)), request))
	translator := protocol.Translator{Layout: w.layout, Catalog: w.shards[0].leader.state.GetCatalog(), Version: format.Latest}
	_, failure := translator.TranslateWrite(request)
	requireEqual(t, "the error names the region", failure != nil && strings.Contains(failure.Message, `region="west"`), true)
}

func TestDropStateCountsItsAuctions(t *testing.T) {
	t.Parallel()
	for bidCount, expectedState := range map[int]string{1: "closed", 2: "sold_out"} {
		for stockCount := range 2 {
			w := newCheckedWorld(t)
			id := w.createDrop(fmt.Sprintf("stock_count: %d auction_count: 2 auction {starting_bid: 10} auction_duration_ms: 60000", stockCount))
			w.buyDrop(id, 0, 1)
			before := w.getDrop(id)
			requireEqual(t, "state while the auctions are open", fmt.Sprint(before.GetState(), " ", before.GetOpenAuctionCount()), "open 2")
			for _, auction := range before.GetAuctionListingIds()[:bidCount] {
				w.requireWrite("ok", w.addPlayer(0, 100), bidFormat, auction, 10)
			}
			w.advanceTime(time.Minute)
			w.restartLeaders()
			requireEqual(t, "final state", w.getDrop(id).GetState(), expectedState)
			requireEqual(t, "version has increased", w.getDrop(id).GetVersion() > before.GetVersion(), true)
		}
	}
}

// countIndexedListings returns the number of listings that a search index would load.
func (w *world) countIndexedListings() (count int) {
	for _, shard := range w.shards {
		shard.leader.state.ScanListings(0, 1000, func(economy.ListingImage) { count++ })
	}
	return count
}

func TestUnannouncedDropLooksLikeNoDrop(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	player := w.addPlayer(topology.NewShardID(1, 0), 1000)
	terms := fmt.Sprintf("stock_count: 3 announces_at: %d opens_at: %d %s", w.now.Add(time.Hour), w.now.Add(2*time.Hour), dropAuctionTerms)
	id, cancelledID, closedID := w.createDrop(terms), w.createDrop(terms), w.createDrop(terms)
	requireHidden := func(id uint64) {
		t.Helper()
		w.restartLeaders()
		auction := w.getDrop(id).GetAuctionListingIds()[1]
		requireEqual(t, "unannounced", w.getDrop(id).GetUnannounced(), true)
		requireEqual(t, "error of get_listing", w.sendQuery("get_listing {listing_id: %d}", auction).GetError().GetCode(), "listing_not_found")
		w.requireWrite("drop_not_found", player, buyDropFormat, id)
		w.requireWrite("listing_not_found", player, bidFormat, auction, 10)
	}
	requireHidden(id)
	w.requireWrite("ok", operator, controlDropFormat, cancelledID, "CANCEL")
	w.requireWrite("ok", operator, controlDropFormat, closedID, "CLOSE")
	w.requireWrite("ok", operator, rescheduleFormat, id, w.now.Add(3*time.Hour))
	w.advanceTime(2*time.Hour - time.Microsecond)
	requireHidden(id)
	requireEqual(t, "open listings in the feeds and in a snapshot", w.publishedListingCount+w.countIndexedListings(), 0)

	version := w.getDrop(id).GetVersion()
	w.advanceTime(time.Microsecond)
	requireEqual(t, "announced in a new version", !w.getDrop(id).GetUnannounced() && w.getDrop(id).GetVersion() > version, true)
	requireEqual(t, "open listings in the feeds and in a snapshot", fmt.Sprint(w.publishedListingCount, w.countIndexedListings()), "4 4")
	w.requireWrite("ok", operator, rescheduleFormat, id, w.now.Add(5*time.Hour))
	w.requireWrite("drop_not_open", player, buyDropFormat, id)
	requireHidden(cancelledID)
	requireHidden(closedID)
}

// The requester's shard has not heard of the action, so only the deciding shard can reject.
func TestBucketAndAuctionObeyPauseAndClose(t *testing.T) {
	t.Parallel()
	for action, expectedCode := range map[string]string{"PAUSE": "drop_paused", "CLOSE": "drop_closed"} {
		for _, isBid := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/bid=%t", action, isBid), func(t *testing.T) {
				w := newCheckedWorld(t)
				id := w.createDrop("stock_count: 6 " + dropAuctionTerms)
				decider, text := topology.ShardID(w.getDrop(id).GetBuckets()[1].GetShard()), fmt.Sprintf(buyDropFormat, id)
				if auction := w.getDrop(id).GetAuctionListingIds()[1]; isBid {
					decider, text = w.layout.GetShardMap().GetObjectShard(auction), fmt.Sprintf(bidFormat, auction, 10)
				}
				requester := topology.NewShardID(1, 1-decider.Index())
				player := w.addPlayer(requester, 100)
				w.getDelay = func(source, destination topology.ShardID) time.Duration {
					if destination == requester {
						return time.Second
					}
					return 0
				}
				w.queueWrite(operator, w.newKey(), controlDropFormat, id, action)
				w.runUntilIdle()
				key := w.queueWrite(player, w.newKey(), "%s", text)
				w.runUntilIdle()
				w.requireCode(key, "pending")
				w.getDelay = func(_, _ topology.ShardID) time.Duration { return 0 }
				w.advanceTime(time.Second)
				w.requireCode(key, expectedCode)
				w.requireAssets(player, "gold=100")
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
		w := newCheckedWorld(t)
		id := w.createDrop("stock_count: 6")
		w.isolateRegion(0, true)
		w.requireWrite("ok", operator, controlDropFormat, id, test.creatorAction)
		w.advanceTime(time.Second)
		w.requireWrite("ok", "west:0", controlDropFormat, id, test.cutOffAction)
		requireEqual(t, "code in the south", w.countCodes(w.buyDrop(id, 2, 1)), test.code+":1")
		w.restartLeaders()
		version, state := w.getDrop(id).GetVersion(), w.getDrop(id).GetState()
		w.healNetwork()
		for _, shard := range w.shards {
			response, _ := shard.leader.reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{}})
			requireEqual(t, "state on shard "+shard.id.String(), response.GetDropPage().GetDrops()[0].GetState(), test.finalState)
		}
		requireEqual(t, "version has increased", w.getDrop(id).GetVersion() > version, state != test.finalState)
	}
}

func TestListOfDropsPagesCompletely(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	expected := map[uint64]bool{}
	for _, creator := range []string{operator, "west:0", "south:0", "west:0", operator} {
		expected[w.requireWrite("ok", creator, createDropFormat, "stock_count: 1").Reference] = true
	}
	for query := (&sunreachv1.ListDropsRequest{PageSize: 2}); len(expected) > 0; {
		response, _ := w.shards[1].leader.reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: query}})
		requireEqual(t, "page size", len(response.GetDropPage().GetDrops()), min(2, len(expected)))
		for _, drop := range response.GetDropPage().GetDrops() {
			requireEqual(t, "the drop is listed once", expected[drop.GetDropId()], true)
			delete(expected, drop.GetDropId())
		}
		query.PageToken = response.GetDropPage().GetNextPageToken()
		requireEqual(t, "has next_page_token", query.GetPageToken() != "", len(expected) > 0)
	}
}

func TestResumedDropAuctionAcceptsBidsBeforeItCloses(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	firstBidder, secondBidder := w.addPlayer(0, 1000), w.addPlayer(topology.NewShardID(1, 0), 1000)
	dropID := w.createDrop(dropAuctionTerms)
	listingID := w.getDrop(dropID).GetAuctionListingIds()[0]
	w.requireWrite("ok", firstBidder, bidFormat, listingID, 10)
	w.requireWrite("ok", operator, controlDropFormat, dropID, "PAUSE")
	w.advanceTime(time.Minute)
	w.advanceTime(time.Minute - 50*time.Millisecond)
	w.requireWrite("drop_paused", secondBidder, bidFormat, listingID, 900)
	w.requireWrite("ok", operator, controlDropFormat, dropID, "RESUME")
	w.advanceTime(100 * time.Millisecond)
	// The auction had auction_duration_ms=60000, and has accepted bids for 100 ms in total.
	w.requireWrite("ok", secondBidder, bidFormat, listingID, 900)
}
