package superseded

// untilVersion1 has the rules that format.Version2 has replaced.
type untilVersion1 struct {
	// PrunesOpenObjects prunes the archive by the last assigned IDs, after the ledger's retention plus the longest listing.
	PrunesOpenObjects bool
	// ComparesLiteralPayloads fingerprints a command as it was encoded, instead of in its canonical form.
	ComparesLiteralPayloads bool
	// OmitsKeyOwner records no account and no kind of token with a key.
	OmitsKeyOwner bool
	// RetainsKeysFromTheirDate counts a key's retention from the date in the key, instead of from its decision.
	RetainsKeysFromTheirDate bool
	// RecordsReceiptRejections records a temporary rejection of a mint under a permanent key, although a retry could succeed.
	RecordsReceiptRejections bool
	// IgnoresRestrictionsInEscrow checks freezes and bindings only when value enters escrow, on the player's own shard.
	IgnoresRestrictionsInEscrow bool
	// FreezesEscrowReturns rejects a service's write for a frozen player even if it only returns escrow.
	FreezesEscrowReturns bool
	// OmitsOperatorLog has no audit log, and no ledger entry for an operator's action that another shard rejects.
	OmitsOperatorLog bool
	// OmitsCorrectionRecords finds an earlier compensation only in the ledger, and debits only the inventory.
	OmitsCorrectionRecords bool
	// OmitsExtensionsFromDuration limits a listing's duration without its anti-sniping extensions.
	OmitsExtensionsFromDuration bool
	// OmitsOfferViews keeps no view of a trade's offer on the party's shard, so each change sends the whole offer.
	OmitsOfferViews bool
	// KeepsDelaysAfterStepBack does not end a drop's waiting periods when the cell's time steps back.
	KeepsDelaysAfterStepBack bool
	// SharesOutboxLimit limits the messages to all regions together.
	SharesOutboxLimit bool
	// HasShortLedgerPages seals ledger pages at the first release's size.
	HasShortLedgerPages bool
	// SkipsDropTimeChecks accepts a drop's time in the past, and its auctions of any duration.
	SkipsDropTimeChecks bool
	// OmitsDropOptions creates a drop without its layout and options, and with any number of buckets in a region.
	OmitsDropOptions bool
	// OmitsBroadcastTimeout waits for every acknowledgement of a broadcast, and names no unconfirmed region.
	OmitsBroadcastTimeout bool
	// AcceptsCatalogResets applies a catalog update that resets an omitted key or deletes history without confirmation.
	AcceptsCatalogResets bool
	// OmitsRaisedBids needs the funds of a whole new bid from the leading bidder.
	OmitsRaisedBids bool
	// OmitsBidSource does not store the shard that sent the highest bid.
	OmitsBidSource bool
	// RoundsEachFeeDown rounds each sale's fee down, instead of the sum of a listing's fees up.
	RoundsEachFeeDown bool
	// SaturatesPriceSums limits the sums of an hour's sales to 64 bits.
	SaturatesPriceSums bool
	// TruncatesAuctionCreator ignores the top two bits of the creator in the ID of a drop's auction.
	TruncatesAuctionCreator bool
}

var rulesOfVersion1 = untilVersion1{
	TruncatesAuctionCreator:     true,
	PrunesOpenObjects:           true,
	ComparesLiteralPayloads:     true,
	OmitsKeyOwner:               true,
	RetainsKeysFromTheirDate:    true,
	RecordsReceiptRejections:    true,
	IgnoresRestrictionsInEscrow: true,
	FreezesEscrowReturns:        true,
	OmitsOperatorLog:            true,
	OmitsCorrectionRecords:      true,
	OmitsExtensionsFromDuration: true,
	OmitsOfferViews:             true,
	KeepsDelaysAfterStepBack:    true,
	SharesOutboxLimit:           true,
	HasShortLedgerPages:         true,
	SkipsDropTimeChecks:         true,
	OmitsDropOptions:            true,
	OmitsBroadcastTimeout:       true,
	AcceptsCatalogResets:        true,
	OmitsRaisedBids:             true,
	OmitsBidSource:              true,
	RoundsEachFeeDown:           true,
	SaturatesPriceSums:          true,
}
