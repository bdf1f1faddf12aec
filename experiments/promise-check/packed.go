package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

const (
	// packedInterface is the route of a get_player whose packed_stacks the check has decoded.
	packedInterface = "packed"
	// collector owns every filler currency. It takes no part in the workload.
	collector = "europe:1000"
	// fillerCount times primingReadCount exceeds the 10,000 stacks after which a client asks for stacks by ID.
	fillerCount, primingReadCount = 200, 60
	firstFillerID                 = 1000
)

// assetNames has the names of formatCatalog's currencies and stackable item types, by ID.
var assetNames = map[uint64]string{1: "gold", 2: "copper", 3: "tin", 4: "iron", 5: "silver", 8: premiumCurrency}

func getFillerName(index int) string { return fmt.Sprint("filler_", index) }

// formatFillerAssets returns the catalog's rows for the collector's currencies, which use no slots.
func formatFillerAssets() (rows string) {
	for index := range fillerCount {
		rows += fmt.Sprintf("{ id = %d, name = %q, kind = \"currency\" },\n", firstFillerID+index, getFillerName(index))
	}
	return rows
}

// enablePackedReads waits for cluster version 4, and then makes the check and every client ask for stacks by ID.
func (w *workload) enablePackedReads(ctx context.Context) {
	for ctx.Err() == nil && (!w.isFinalized() || !w.nodes.fetchNameChecksum(ctx)) {
		time.Sleep(100 * time.Millisecond)
	}
	var amounts []*sunreachv1.Amount
	for index := range fillerCount {
		amounts = append(amounts, newAmount(getFillerName(index), 1<<(index%40)))
	}
	minted := w.addWrite(&sunreachv1.WriteRequest{Player: collector, IdempotencyKey: client.NewKey(), Operation: newMint(amounts...)})
	w.retryWrite(ctx, minted, unlimitedAttemptCount)
	var readers []func() *read
	for region, libraries := range w.nodes.libraries {
		readers = append(readers, func() *read { return w.nodes.sendClientRead(ctx, region, newGetPlayer(collector)) })
		for _, current := range libraries {
			readers = append(readers, func() *read { return current.sendTimedRead(ctx, newGetPlayer(collector)) })
		}
	}
	_ = runConcurrently(readers, func(sendRead func() *read) error {
		for readCount := 0; readCount < primingReadCount && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if sendRead().response.GetPlayer() != nil {
				readCount++
			}
		}
		w.addRead(sendRead())
		return nil
	})
}

// fetchNameChecksum reports whether a node has returned the catalog's name_checksum.
func (n *nodeSet) fetchNameChecksum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var page struct {
		NameChecksum uint64 `json:"name_checksum,string"`
	}
	_, body := n.sendHTTP(ctx, http.MethodGet, "http://"+n.selectNode(0).HTTPAddress+"/v1/catalog?names_only=true", n.token, nil)
	if json.Unmarshal(body, &page) != nil {
		return false
	}
	n.nameChecksum.Store(page.NameChecksum)
	return page.NameChecksum != 0
}

// unpackStacks moves player's packed_stacks to available, by the format in state.proto. The check knows the
// whole catalog, so no entry has a name. It leaves malformed bytes in packed_stacks, which violates a rule.
func unpackStacks(player *sunreachv1.Player) {
	var stacks []*sunreachv1.Amount
	for id := uint64(0); len(player.PackedStacks) > 0; {
		delta, deltaLength := binary.Uvarint(player.PackedStacks)
		quantity, quantityLength := binary.Uvarint(player.PackedStacks[max(deltaLength, 0):])
		if deltaLength <= 0 || quantityLength <= 0 {
			break
		}
		id += delta
		name, exists := assetNames[id]
		if !exists {
			name = getFillerName(int(id) - firstFillerID)
		}
		stacks, player.PackedStacks = append(stacks, newAmount(name, int64(quantity))), player.PackedStacks[deltaLength+quantityLength:]
	}
	player.Available = append(stacks, player.Available...)
}
