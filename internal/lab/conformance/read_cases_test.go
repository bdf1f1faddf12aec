package conformance

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
)

func newSearch(session, consistencyToken string) command {
	return command{method: "SearchListings", session: session, request: &sunreachv1.SearchListingsRequest{
		Assets: []string{"copper_ore", "sunblade"}, PageSize: 200, ConsistencyToken: consistencyToken,
	}}
}

func containsListing(page *sunreachv1.ListingPage, listingID uint64) bool {
	return slices.ContainsFunc(page.Listings, func(listing *sunreachv1.Listing) bool { return listing.ListingId == listingID })
}

// newFutureToken returns a token that oceania will not reach during the test.
func newFutureToken() string { return token.Format(1, time.Now().Add(time.Hour).UnixMicro()) }

func testEveryRead(h *harness) {
	const missingID = 999_999
	player := h.createPlayer("europe", 100)
	serial := h.expectCommit(newMint(player, "sunblade", 1)).Serial
	listingID := h.expectCommit(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_CreateListing{
		CreateListing: &sunreachv1.CreateListing{Item: &sunreachv1.Amount{Asset: "sunblade", Serial: serial}, Currency: "gold", UnitPrice: 10, DurationMs: 3_600_000},
	}}).Id
	newRead := func(method string, request proto.Message) command {
		return command{method: method, session: "reader", request: request}
	}
	listing := expectResponse(h, newRead("GetListing", &sunreachv1.GetListingRequest{ListingId: listingID}), &sunreachv1.Listing{})
	expectEqual(h, "listed serial", listing.Item.GetSerial(), serial)
	expectEqual(h, "listing state", listing.State, sunreachv1.ListingState_LISTING_STATE_OPEN)
	watched := expectResponse(h, newRead("WatchListing", &sunreachv1.WatchRequest{Id: listingID}), &sunreachv1.Listing{})
	expectEqual(h, "watched listing", watched.ListingId, listingID)
	listings := expectResponse(h, newRead("ListPlayerListings", &sunreachv1.ListPlayerListingsRequest{Player: player}), &sunreachv1.ListingPage{})
	expectEqual(h, "the player has exactly that listing", len(listings.Listings) == 1 && containsListing(listings, listingID), true)
	bids := expectResponse(h, newRead("ListPlayerBids", &sunreachv1.ListPlayerBidsRequest{Player: player}), &sunreachv1.BidPage{})
	expectEqual(h, "bid count", len(bids.Bids), 0)
	item := expectResponse(h, newRead("GetItemHistory", &sunreachv1.GetItemHistoryRequest{Serial: serial}), &sunreachv1.ItemHistory{})
	expectEqual(h, "item location", item.Location.GetState(), "listed")
	ledger := expectResponse(h, newRead("ListLedgerEntries", &sunreachv1.ListLedgerEntriesRequest{Player: player}), &sunreachv1.LedgerEntryPage{})
	expectEqual(h, "the ledger has entries", len(ledger.Entries) > 0, true)
	expectEqual(h, "service of the latest entry", ledger.Entries[0].Service, gameServer.Subject)
	prices := expectResponse(h, newRead("GetPriceHistory", &sunreachv1.GetPriceHistoryRequest{Asset: "sunblade", Currency: "gold"}), &sunreachv1.PriceHistory{})
	expectEqual(h, "price point count", len(prices.Points), 0)
	expectEqual(h, "the price history has a consistency token", prices.ConsistencyToken != "", true)
	leaderboard := expectResponse(h, newRead("GetLeaderboard", &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "gold"}), &sunreachv1.Leaderboard{})
	expectEqual(h, "leaderboard region count", len(leaderboard.Regions), 2)
	for _, read := range []struct {
		method                     string
		request                    proto.Message
		expectedText, expectedCode string
	}{
		{"ListDrops", &sunreachv1.ListDropsRequest{}, "{}", ""},
		{"GetDrop", &sunreachv1.GetDropRequest{DropId: missingID}, "", "drop_not_found"},
		{"WatchDrop", &sunreachv1.WatchRequest{Id: missingID}, "", "drop_not_found"},
		{"ListDrawEntries", &sunreachv1.ListDrawEntriesRequest{DropId: missingID}, "", "drop_not_found"},
		{"ListDropWinners", &sunreachv1.ListDropWinnersRequest{DropId: missingID}, "", "drop_not_found"},
		{"GetTrade", &sunreachv1.GetTradeRequest{TradeId: missingID}, "", "trade_not_found"},
		{"GetSwitches", &sunreachv1.GetSwitchesRequest{}, `"oceania"`, ""},
		{"ListOperatorActions", &sunreachv1.ListOperatorActionsRequest{}, "", "permission_denied"},
	} {
		result := h.runCall(command{method: read.method, request: read.request})
		if (result.outcome == outcomeOK) != (read.expectedCode == "") || result.code != read.expectedCode || !strings.Contains(result.payload, read.expectedText) {
			h.Errorf("%s = %+v, expected code=%q and the text %q", read.method, result, read.expectedCode, read.expectedText)
		}
	}
}

func testSessionToken(h *harness) {
	listed := expectResponse(h, command{method: "Write", session: "seller", request: h.prepareListing()}, &sunreachv1.WriteResponse{})
	handedToken := h.runCall(command{method: "MergeToken", session: "seller"}).sessionToken
	expectEqual(h, "the session's token", handedToken, listed.ConsistencyToken)
	h.expectOutcome(h.runCall(newSearch("unrelated", "")), outcomeOK, "")
	expectEqual(h, "another session's requests with the token", h.network.countRequests(handedToken), 0)

	h.expectOutcome(h.runCall(command{method: "MergeToken", session: "successor", argument: handedToken}), outcomeOK, "")
	for _, session := range []string{"seller", "successor"} {
		previousCount := h.network.countRequests(handedToken)
		page := expectResponse(h, newSearch(session, ""), &sunreachv1.ListingPage{})
		if !containsListing(page, listed.Id) && !slices.Contains(page.MissingRegions, "oceania") {
			h.Fatalf("the search of session %q omits listing %d: %v", session, listed.Id, page)
		}
		h.waitUntil("the search has carried the token", func() bool { return h.network.countRequests(handedToken) > previousCount })
	}
}

func testForgedToken(h *harness) {
	listingID := h.expectCommit(h.prepareListing()).Id
	page := expectResponse(h, newSearch("", newFutureToken()), &sunreachv1.ListingPage{})
	expectEqual(h, "oceania is missing", slices.Contains(page.MissingRegions, "oceania"), true)
	h.waitUntil("a search without the token finds the listing", func() bool {
		return containsListing(expectResponse(h, newSearch("", ""), &sunreachv1.ListingPage{}), listingID)
	})
}

func testMalformedToken(h *harness) {
	h.expectOutcome(h.runCall(newSearch("", "not a token")), outcomeError, "invalid_argument")
	h.expectOutcome(h.runCall(newSearch("", "")), outcomeOK, "")
}

// With the session's token, a leaderboard would wait for its next update after every write.
func testLeaderboardToken(h *harness) {
	sessionToken := newFutureToken()
	h.expectOutcome(h.runCall(command{method: "MergeToken", session: "player", argument: sessionToken}), outcomeOK, "")
	request := &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "gold"}
	h.expectOutcome(h.runCall(command{method: "GetLeaderboard", session: "player", request: request}), outcomeOK, "")
	expectEqual(h, "requests with the session's token", h.network.countRequests(sessionToken), 0)
}

func testWatchEnds(h *harness) {
	listingID := h.expectCommit(h.prepareListing()).Id
	// The node would answer OK after wait_ms.
	request := &sunreachv1.WatchRequest{Id: listingID, AfterVersion: 1000, WaitMs: 30_000}
	cancelled := h.startCall(command{method: "WatchListing", request: request})
	for _, timeout := range []time.Duration{-time.Second, failureTimeout} {
		if result := h.runCall(command{method: "WatchListing", request: request, timeout: timeout}); !isTimeout(result) {
			h.Errorf("the watch with timeout=%s returned %+v, expected a timeout", timeout, result)
		}
	}
	cancelled.cancelCall()
	if result := cancelled.waitForReply(); result.outcome == outcomeOK {
		h.Errorf("the cancelled watch returned %+v", result)
	}
}

// A watch's timeout allows for one wait, so a retry with the whole wait would time out.
func testRetriedWatchSendsItsRemainingWait(h *harness) {
	const maxWait = 30 * time.Second
	listingID := h.expectCommit(h.prepareListing()).Id
	h.repeatWithGrowingTimeout("a watch that is interrupted late in its wait succeeds", func(timeout time.Duration) bool {
		wait := min(4*timeout, maxWait)
		request := &sunreachv1.WatchRequest{Id: listingID, AfterVersion: 1000, WaitMs: uint32(wait.Milliseconds())}
		watch := h.startCall(command{method: "WatchListing", request: request, timeout: wait * 3 / 2})
		time.Sleep(wait * 3 / 4)
		h.network.resetConnections()
		return watch.waitForReply().outcome == outcomeOK
	})
}

func testSearchFilters(h *harness) {
	seller := h.createPlayer("oceania", 100_000)
	// The seller's number makes the range differ from those of the other runs of this case.
	_, account, _ := strings.Cut(seller, ":")
	edge, err := strconv.ParseInt(account, 10, 64)
	requireNoError(h, err)
	var listingIDs []uint64
	for _, value := range []int64{-edge, edge} {
		mint := newMint(seller, "sunblade", 1)
		mint.GetMint().Amounts[0].Properties = map[string]int64{"edge": value, "level": 55}
		item := &sunreachv1.Amount{Asset: "sunblade", Quantity: 1, Serial: h.expectCommit(mint).Serial}
		listingIDs = append(listingIDs, h.expectCommit(&sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_CreateListing{
			CreateListing: &sunreachv1.CreateListing{Item: item, Currency: "gold", UnitPrice: unitPrice, DurationMs: 3_600_000},
		}}).Id)
	}
	request := &sunreachv1.SearchListingsRequest{Filters: []string{"level:50..", fmt.Sprint("edge:", -edge)}, Name: "sunblade", Locale: "de"}
	h.waitUntil("the search finds only the listing in the range", func() bool {
		page := expectResponse(h, command{method: "SearchListings", request: request}, &sunreachv1.ListingPage{})
		return len(page.Listings) == 1 && containsListing(page, listingIDs[0])
	})
	request.Filters = []string{"level:high"}
	h.expectOutcome(h.runCall(command{method: "SearchListings", request: request}), outcomeError, "invalid_argument")
}
