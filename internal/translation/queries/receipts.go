package queries

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/receipt"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func (r *Reader) queryReceipt(receiptID string) (*sunreachv1.ReadResponse, DiskQuery) {
	source, assets, layout := r.getFormatter(), r.Catalog, r.Layout
	found, readStored := r.Receipts.Find(topology.NewReceiptKey(receiptID))
	buildResponse := func(found *receipt.Receipt) *sunreachv1.ReadResponse {
		if found == nil {
			return protocol.BuildReadError(command.CodeReceiptNotFound, "receipt_id=%.160q has been neither redeemed nor reversed", receiptID)
		}
		built := &sunreachv1.Receipt{State: "redeemed", Timestamp: int64(found.DecidedAt)}
		if found.IsReversed {
			built.State = "reversed"
		}
		for _, granted := range receipt.ExpandGrant(found.Grant) {
			if assets.GetAsset(granted.Asset) == nil {
				return protocol.BuildReadError(command.CodeUnavailable, "the receipt's shard has not received the catalog update that adds asset id=%d", granted.Asset)
			}
			built.Amounts = append(built.Amounts, source.buildAmount(granted))
		}
		if len(built.Amounts) > 0 {
			built.Player = layout.FormatPlayer(found.Player)
		}
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Receipt{Receipt: built}}
	}
	if readStored == nil {
		return buildResponse(found), nil
	}
	return nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		stored, err := readStored(reader)
		if err != nil {
			return nil, err
		}
		return buildResponse(stored), nil
	}
}
