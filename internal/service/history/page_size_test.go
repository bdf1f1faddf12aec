package history

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestPagesOfItemUpdatesHaveAByteLimitAndOmitNothing(t *testing.T) {
	t.Parallel()
	const updateCount = 400
	w := newTestWorld(t)
	serial := w.mintAsset("europe:1", "sunblade", 1).Reference
	for index := range updateCount {
		request := new(sunreachv1.WriteRequest)
		text := fmt.Appendf(nil, "player: 'europe:1' exchange {reason: 'enchant' update {serial: %d attributes: '%01000d'}}", serial, index)
		if err := prototext.Unmarshal(text, request); err != nil {
			t.Fatal(err)
		}
		w.executeWrite(request)
	}
	for name, readPage := range map[string]func(pageToken string) (*sunreachv1.ReadResponse, error){
		"list_ledger_entries": func(pageToken string) (*sunreachv1.ReadResponse, error) {
			return w.readQuery(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{
				ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: "europe:1", PageSize: protocol.MaxPageSize, PageToken: pageToken},
			}})
		},
		"get_item_history": func(pageToken string) (*sunreachv1.ReadResponse, error) {
			return w.service.ReadItemHistory(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{
				GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: serial, PageSize: protocol.MaxPageSize, PageToken: pageToken},
			}})
		},
	} {
		attributes, entryCount := map[string]bool{}, 0
		for pageToken := ""; ; {
			response, err := readPage(pageToken)
			if err != nil || response.SizeVT() > protocol.MaxPageSizeBytes*5/4 {
				t.Fatalf("%s: size_bytes=%d err=%v, expected about %d at most", name, response.SizeVT(), err, protocol.MaxPageSizeBytes)
			}
			for _, entry := range append(response.GetLedgerEntryPage().GetEntries(), response.GetItemHistory().GetEntries()...) {
				if entry.GetItem() != nil {
					attributes[entry.GetItem().GetAttributes()], entryCount = true, entryCount+1
				}
			}
			if pageToken = response.GetLedgerEntryPage().GetNextPageToken() + response.GetItemHistory().GetNextPageToken(); pageToken == "" {
				break
			}
		}
		if len(attributes) != updateCount || entryCount != updateCount {
			t.Errorf("%s: %d entries show %d updates, expected %d", name, entryCount, len(attributes), updateCount)
		}
	}
}
