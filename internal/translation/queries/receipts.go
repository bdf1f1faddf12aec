package queries

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/receipt"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func (r *Reader) queryReceipt(receiptID string) *sunreachv1.ReadResponse {
	found, isFound := r.Receipts.Find(topology.NewReceiptKey(receiptID))
	if !isFound {
		return protocol.BuildReadError(command.CodeReceiptNotFound, "receipt_id=%.160q has been neither redeemed nor reversed", receiptID)
	}
	built := &sunreachv1.Receipt{State: "redeemed", Timestamp: int64(found.DecidedAt)}
	if found.IsReversed {
		built.State = "reversed"
	}
	for _, granted := range receipt.ExpandGrant(found.Grant) {
		if r.Catalog.GetAsset(granted.Asset) == nil {
			return protocol.BuildReadError(command.CodeUnavailable, "the receipt's shard has not received the catalog update that adds asset id=%d", granted.Asset)
		}
		built.Amounts = append(built.Amounts, r.getFormatter().buildAmount(granted))
	}
	if len(built.Amounts) > 0 {
		built.Player = r.Layout.FormatPlayer(found.Player)
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Receipt{Receipt: built}}
}
