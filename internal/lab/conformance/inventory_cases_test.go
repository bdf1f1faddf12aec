package conformance

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// runeCount gives an inventory of all runes two pages, and fillerCount the catalog's names.
const runeCount, fillerCount = 1100, 9000

// formatRuneAssets returns entries of a catalog whose IDs need varints of several lengths.
func formatRuneAssets() string {
	var assets strings.Builder
	for index := range runeCount {
		fmt.Fprintf(&assets, "{ id = %d, name = \"rune_%d\", kind = \"stackable\" },\n", 10+index*index*index, index)
	}
	for index := range fillerCount {
		fmt.Fprintf(&assets, "{ id = %d, name = \"filler_%d\", kind = \"stackable\" },\n", 1_000_000_011+index, index)
	}
	return assets.String()
}

// Once a client has the catalog, it gets stacks by asset ID. Its callers see no difference.
func testLargeInventory(h *harness) {
	const mintLength, warmUpReadCount = 220, 20
	player := h.createPlayer("oceania", 99_000_000_000_000_001)
	expected := []*sunreachv1.Amount{{Asset: "gold", Quantity: 99_000_000_000_000_001}}
	for index := range runeCount {
		expected = append(expected, &sunreachv1.Amount{Asset: fmt.Sprint("rune_", index), Quantity: int64(1 + index)})
		if (index+1)%mintLength == 0 {
			mint := newMint(player, "", 0)
			mint.GetMint().Amounts = expected[len(expected)-mintLength:]
			_, err := h.observer.Write(h.Context(), mint)
			requireNoError(h, err)
		}
	}
	expected = append(expected, &sunreachv1.Amount{Asset: "sunblade", Quantity: 1, Serial: h.expectCommit(newMint(player, "sunblade", 1)).Serial})
	var warmUpReads []call
	for range warmUpReadCount {
		warmUpReads = append(warmUpReads, h.startCall(command{method: "GetPlayer", request: &sunreachv1.GetPlayerRequest{Player: player}}))
	}
	for _, read := range warmUpReads {
		h.expectOutcome(read.waitForReply(), outcomeOK, "")
	}
	h.waitUntil("an inventory arrives without the names of its stacks", func() bool {
		previousSizeBytes, actual := h.network.getResponseSize(), &sunreachv1.Player{}
		for request := (&sunreachv1.GetPlayerRequest{Player: player}); ; {
			page := expectResponse(h, command{method: "GetPlayer", request: proto.Clone(request)}, &sunreachv1.Player{})
			expectEqual(h, "size of packed_stacks", len(page.PackedStacks), 0)
			if actual.Available, request.PageToken = append(actual.Available, page.Available...), page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		if !proto.Equal(actual, &sunreachv1.Player{Available: expected}) {
			h.Fatalf("available = %v, expected %v", actual.Available, expected)
		}
		const namedStackSizeBytes = 14
		return h.network.getResponseSize()-previousSizeBytes < runeCount*namedStackSizeBytes
	})
}
