package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	oceaniaOnly = topology.RegionSet(1 << 1)
	// pruningAge exceeds the default catalog's ledger retention.
	pruningAge = 365 * 24 * time.Hour
)

func checkErrorCode(t *testing.T, err error, code command.Code, messagePart string) {
	t.Helper()
	if failure, found := errors.AsType[*protocol.Error](err); !found || failure.Code != code || !strings.Contains(failure.Message, messagePart) {
		t.Errorf("err = %v, expected code=%s and a message with %q", err, code, messagePart)
	}
}

func listQuantities(entries []*sunreachv1.LedgerEntry) (quantities []int64) {
	for _, entry := range entries {
		quantities = append(quantities, entry.GetQuantity())
	}
	return quantities
}

// listAllEntries follows the page tokens of request.
func listAllEntries(w *testWorld, request *sunreachv1.ListLedgerEntriesRequest) (entries []*sunreachv1.LedgerEntry, isPruned bool, pageCount int) {
	w.t.Helper()
	for {
		page, err := w.service.ListLedgerEntries(w.t.Context(), request)
		if err != nil {
			w.t.Fatal(err)
		}
		entries, pageCount = append(entries, page.GetEntries()...), pageCount+1
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			return entries, page.GetPruned(), pageCount
		}
	}
}

func TestLedgerEntryDescribesATransfer(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t)
	w.mintAsset("europe:1", "gold", 100)
	w.mintAsset("oceania:2", "gold", 1)
	w.transferAmount("europe:1", "oceania:2", &sunreachv1.Amount{Asset: "gold", Quantity: 30})
	entries, _, _ := listAllEntries(w, &sunreachv1.ListLedgerEntriesRequest{Player: "europe:1"})
	expected := []*sunreachv1.LedgerEntry{
		{Player: "europe:1", Version: 2, Kind: "sent", Holding: "available", Asset: "gold", Quantity: -30, Balance: 70, Service: "zone-1", Counterparty: "oceania:2"},
		{Player: "europe:1", Version: 1, Kind: "mint", Holding: "available", Asset: "gold", Quantity: 100, Balance: 100, Service: "zone-1", Reason: "loot"},
	}
	if !slices.EqualFunc(entries, expected, func(entry, expected *sunreachv1.LedgerEntry) bool {
		expected.Id, expected.Timestamp = entry.GetId(), entry.GetTimestamp()
		return proto.Equal(entry, expected)
	}) {
		t.Errorf("entries = %v, expected %v", entries, expected)
	}
}

func TestListLedgerEntriesFiltersAndPaginates(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t)
	timestamps := map[int64]int64{}
	for quantity := int64(1); quantity <= 9; quantity++ {
		timestamps[quantity] = int64(w.mintAsset("oceania:1", []string{"gems", "gold"}[quantity%2], quantity).Timestamp)
		for range 400 {
			w.mintAsset("oceania:2", "gold", 1000)
		}
		if quantity == 6 {
			w.restartShards(0)
		}
	}
	for _, test := range []struct {
		request  *sunreachv1.ListLedgerEntriesRequest
		expected []int64
	}{
		{&sunreachv1.ListLedgerEntriesRequest{PageSize: 2}, []int64{9, 8, 7, 6, 5, 4, 3, 2, 1}},
		{&sunreachv1.ListLedgerEntriesRequest{Asset: "gems", PageSize: 3}, []int64{8, 6, 4, 2}},
		{&sunreachv1.ListLedgerEntriesRequest{StartTimestamp: timestamps[3], EndTimestamp: timestamps[7]}, []int64{6, 5, 4, 3}},
		{&sunreachv1.ListLedgerEntriesRequest{Asset: "honor"}, nil},
	} {
		test.request.Player = "oceania:1"
		if entries, isPruned, _ := listAllEntries(w, test.request); !slices.Equal(listQuantities(entries), test.expected) || isPruned {
			t.Errorf("%v gave quantities=%v pruned=%t, expected %v", test.request, listQuantities(entries), isPruned, test.expected)
		}
	}
	w.restartShards(pruningAge)
	w.mintAsset("oceania:1", "gold", 10)
	if entries, isPruned, _ := listAllEntries(w, &sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1"}); len(entries) != 1 || !isPruned {
		t.Errorf("after pruning: entries=%v pruned=%t, expected one entry and pruned=true", entries, isPruned)
	}
}

func TestListLedgerEntriesRejectsBadInput(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t)
	w.mintAsset("oceania:2", "gold", 1)
	w.mintAsset("oceania:1", "gold", 1)
	for _, test := range []struct {
		request     *sunreachv1.ListLedgerEntriesRequest
		code        command.Code
		messagePart string
	}{
		{&sunreachv1.ListLedgerEntriesRequest{Player: "oceania:3"}, command.CodePlayerNotFound, "oceania:3"},
		{&sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1", Asset: "glod"}, command.CodeUnknownAsset, "glod"},
		{&sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1", PageSize: 1001}, command.CodeInvalidArgument, "page_size=1001"},
		{&sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1", StartTimestamp: 5, EndTimestamp: 4}, command.CodeInvalidArgument, "end_timestamp=4"},
		{&sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1", PageToken: "3"}, command.CodeInvalidArgument, "page_token"},
		// This token points to another player's entry.
		{&sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1", PageToken: "1"}, command.CodeInvalidArgument, "page_token"},
	} {
		_, err := w.service.ListLedgerEntries(t.Context(), test.request)
		checkErrorCode(t, err, test.code, test.messagePart)
	}
}

// describeItem returns an item's state and player, the missing regions, and the kinds of its entries.
func describeItem(w *testWorld, serial uint64) string {
	w.t.Helper()
	request := &sunreachv1.GetItemHistoryRequest{Serial: serial, PageSize: 2}
	var kinds []string
	for {
		history, err := w.service.GetItemHistory(w.t.Context(), request)
		if err != nil {
			w.t.Fatal(err)
		}
		for _, entry := range history.GetEntries() {
			kinds = append(kinds, entry.GetKind())
		}
		if request.PageToken = history.GetNextPageToken(); request.GetPageToken() == "" {
			location := history.GetLocation()
			words := slices.Concat([]string{location.GetState(), location.GetPlayer()}, history.GetMissingRegions(), []string{"|"}, kinds)
			return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
		}
	}
}

func TestItemHistoryFollowsAnItemAcrossRegions(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t)
	serial := w.mintAsset("europe:1", "sunblade", 1).Reference
	item := &sunreachv1.Amount{Asset: "sunblade", Serial: serial}
	w.mintAsset("oceania:2", "gold", 1000)
	w.mintAsset("europe:3", "gold", 1000)
	checkItem := func(expected string) {
		t.Helper()
		if description := describeItem(w, serial); description != expected {
			t.Errorf("item = %q, expected %q", description, expected)
		}
	}
	checkItem("available europe:1 | mint")
	w.transferAmount("europe:1", "oceania:2", item)
	checkItem("in_transit oceania:2 | mint sent")
	w.deliverMessages()
	checkItem("available oceania:2 | mint sent received")

	w.setUnreachable(oceaniaOnly)
	checkItem("unknown oceania | mint sent")
	w.setUnreachable(0)

	listingID := w.executeWrite(&sunreachv1.WriteRequest{Player: "oceania:2", Operation: &sunreachv1.WriteRequest_CreateListing{
		CreateListing: &sunreachv1.CreateListing{Item: item, Currency: "gold", UnitPrice: 500, DurationMs: 60_000},
	}}).Reference
	checkItem("listed oceania:2 | mint sent received listed")
	w.executeWrite(&sunreachv1.WriteRequest{Player: "europe:3", Operation: &sunreachv1.WriteRequest_Buy{
		Buy: &sunreachv1.Buy{ListingId: listingID, Quantity: 1, Currency: "gold", MaxUnitPrice: 500},
	}})
	w.deliverMessages()
	response, _ := w.service.ReadItemHistory(t.Context(), &sunreachv1.ReadRequest{
		Query: &sunreachv1.ReadRequest_GetItemHistory{GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: serial}},
	})
	if entries := response.GetItemHistory().GetEntries(); response.GetConsistencyToken() != token.Format(1, entries[len(entries)-1].GetTimestamp()) {
		t.Errorf("response = %v, expected a token that covers the sale in the listing's region", response)
	}
	w.restartShards(pruningAge)
	checkItem("available europe:3 | mint sent received listed bought")

	w.executeWrite(&sunreachv1.WriteRequest{Player: "europe:3", Operation: &sunreachv1.WriteRequest_Sink{
		Sink: &sunreachv1.Sink{Amounts: []*sunreachv1.Amount{item}, Reason: "salvage"},
	}})
	checkItem("destroyed europe:3 | mint sent received listed bought sink")

	_, err := w.service.GetItemHistory(t.Context(), &sunreachv1.GetItemHistoryRequest{Serial: serial + 1})
	checkErrorCode(t, err, command.CodeItemNotFound, "serial=")
	_, err = w.service.GetItemHistory(t.Context(), &sunreachv1.GetItemHistoryRequest{Serial: serial, PageToken: "next"})
	checkErrorCode(t, err, command.CodeInvalidArgument, `page_token="next"`)
}

func TestCompensationNamesTheEntryThatItCorrects(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t)
	w.mintAsset("oceania:1", "gold", 100)
	entries, _, _ := listAllEntries(w, &sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1"})
	mintID := entries[0].GetId()
	w.executeWrite(&sunreachv1.WriteRequest{Player: "oceania:1", Operation: &sunreachv1.WriteRequest_Compensate{
		Compensate: &sunreachv1.Compensate{CorrectedEntryId: mintID, Sink: []*sunreachv1.Amount{{Asset: "gold", Quantity: 40}}, Reason: "exploit"},
	}})
	if entries, _, _ = listAllEntries(w, &sunreachv1.ListLedgerEntriesRequest{Player: "oceania:1"}); entries[0].GetCorrectedEntryId() != mintID {
		t.Errorf("the latest entry is %v, expected corrected_entry_id=%d", entries[0], mintID)
	}
}

func TestTransferStoresAtMost100BytesOfHistory(t *testing.T) {
	t.Parallel()
	const playerCount, transferCount = 500, 5000
	w := newTestWorld(t)
	formatPlayer := func(region string, index int) string {
		return fmt.Sprintf("%s:%d", region, 4_000_000_000+index%playerCount)
	}
	measureHistory := func() (sizeBytes int) {
		w.deliverMessages()
		w.restartShards(0)
		for _, store := range w.stores {
			if err := kv.ScanPrefix(store, []byte{kv.SpaceHistory}, func(key, value []byte) error {
				sizeBytes += len(key) + len(value)
				return nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		return sizeBytes
	}
	for index := range playerCount {
		w.mintAsset(formatPlayer("europe", index), "gold", 1_000_000_000)
		w.mintAsset(formatPlayer("oceania", index), "gold", 1_000_000_000)
	}
	initialBytes := measureHistory()
	for index := range transferCount {
		w.transferAmount(formatPlayer("europe", index), formatPlayer("oceania", 7*index), &sunreachv1.Amount{Asset: "gold", Quantity: 5000})
	}
	if sizeBytes := (measureHistory() - initialBytes) / transferCount; sizeBytes > 100 {
		t.Errorf("a transfer's key and two entries take %d bytes before compression, expected at most 100", sizeBytes)
	} else {
		t.Logf("a transfer takes %d bytes", sizeBytes)
	}
}

func TestItemInTravellingMailIsLocatedByTheMail(t *testing.T) {
	w := newTestWorld(t)
	serial := w.mintAsset("europe:1", "sunblade", 1).Reference
	mail := &sunreachv1.SendMail{Recipient: "oceania:2", DurationMs: 60_000, Attachments: []*sunreachv1.Amount{{Asset: "sunblade", Serial: serial}}}
	mailID := w.executeWrite(&sunreachv1.WriteRequest{Player: "europe:1", Operation: &sunreachv1.WriteRequest_SendMail{SendMail: mail}}).Reference
	history, err := w.service.GetItemHistory(t.Context(), &sunreachv1.GetItemHistoryRequest{Serial: serial})
	if location := history.GetLocation(); err != nil || location.GetState() != "in_transit" || location.GetReferenceId() != mailID || location.GetPlayer() != "" {
		t.Errorf("location={%v} and err=%v, expected in_transit with only reference_id=%d", location, err, mailID)
	}
}
