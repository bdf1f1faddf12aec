package history

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// addItemUpdates mints an item of europe:1, gives it updateCount different attributes of 1,000 bytes, and returns its serial.
func (w *testWorld) addItemUpdates(t *testing.T, updateCount int) uint64 {
	serial := w.mintAsset("europe:1", "sunblade", 1).Reference
	for index := range updateCount {
		request := new(sunreachv1.WriteRequest)
		text := fmt.Appendf(nil, "player: 'europe:1' exchange {reason: 'enchant' update {serial: %d attributes: '%01000d'}}", serial, index)
		if err := prototext.Unmarshal(text, request); err != nil {
			t.Fatal(err)
		}
		w.executeWrite(request)
	}
	return serial
}

// The stream is resumed after each batch, so the cursor of one that the limit ends must be exact.
func TestBatchesOfItemUpdatesHaveAByteLimitAndOmitNothing(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const updateCount, maxSizeBytes = 1200, 520 << 10
		w, players := newTestWorld(t), []string{"europe:1"}
		opened := openStream(t, w.service.StreamEvents, &sunreachv1.StreamEventsRequest{Players: players})
		opened.cancel()
		w.addItemUpdates(t, updateCount)
		for name, request := range map[string]*sunreachv1.StreamEventsRequest{
			"cursor":         {Players: players, Cursor: opened.last.GetCursor()},
			"after_versions": {Players: players, AfterVersions: map[string]uint64{"europe:1": 0}},
		} {
			for nextVersion := uint64(1); nextVersion <= updateCount+1; {
				events := openStream(t, w.service.StreamEvents, request)
				batch := events.last
				for batch != nil && len(batch.GetEntries()) == 0 {
					batch = <-events.batches
				}
				if events.cancel(); batch == nil || batch.SizeVT() > maxSizeBytes {
					t.Fatalf("%s: a batch has size_bytes=%d, expected 1 to %d", name, batch.SizeVT(), maxSizeBytes)
				}
				for _, entry := range batch.GetEntries() {
					if entry.GetVersion() != nextVersion {
						t.Fatalf("%s: an entry has version=%d, expected %d", name, entry.GetVersion(), nextVersion)
					}
					nextVersion++
				}
				request = &sunreachv1.StreamEventsRequest{Players: players, Cursor: batch.GetCursor()}
			}
		}
	})
}

func TestPagesOfItemUpdatesHaveAByteLimitAndOmitNothing(t *testing.T) {
	t.Parallel()
	const updateCount = 400
	w := newTestWorld(t)
	serial := w.addItemUpdates(t, updateCount)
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

func TestShardLimitsTheBytesOfAnItemsEntries(t *testing.T) {
	t.Parallel()
	w := newTestWorld(t)
	serial, requests := w.addItemUpdates(t, 400), map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest{}
	for _, shard := range w.service.reader.backend.GetWorld().Regions.ListShards() {
		requests[shard] = &sunreachv1.ReadShardLedgerRequest{Serial: serial, MaxCount: protocol.MaxPageSize}
	}
	sizeBytes := 0
	for _, result := range w.service.reader.readShards(t.Context(), requests) {
		sizeBytes += result.SizeVT()
	}
	if sizeBytes < protocol.MaxPageSizeBytes || sizeBytes > protocol.MaxPageSizeBytes*5/4 {
		t.Errorf("the shards returned size_bytes=%d, expected a little more than %d", sizeBytes, protocol.MaxPageSizeBytes)
	}
}
