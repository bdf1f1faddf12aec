package superseded

// untilVersion2 has the rules that format.Version3 has replaced.
type untilVersion2 struct {
	// OmitsKeyVariants looks up a key only as it is spelled, and under the player's ID.
	OmitsKeyVariants bool
	// ComparesOnlyFingerprints takes two writes with one fingerprint as the same, whatever their operation and digest.
	ComparesOnlyFingerprints bool
	// AbandonsPlayersKeysDirectly answers abandon_key from a player's record without consulting the service's.
	AbandonsPlayersKeysDirectly bool
	// OmitsFailedAttempts records no attempt ID for an operator's action that fails.
	OmitsFailedAttempts bool
	// OmitsFutureKeys does not find the record of a key that is in the future after the clock was set back.
	OmitsFutureKeys bool
	// DeletesPartialKeyBuckets deletes expired keys by generation, so the counts of a bucket can exceed its records.
	DeletesPartialKeyBuckets bool
	// OmitsLedgerCounts stores neither the ledger's pruned timestamp nor its count of item records.
	OmitsLedgerCounts bool
	// PrunesLargeSegmentsEarly prunes a ledger segment for the size limit, however far below the limit that leads.
	PrunesLargeSegmentsEarly bool
	// OmitsQuotas applies no quota to a player's own writes.
	OmitsQuotas bool
	// RejectsUnreceivedAssets answers unknown_asset, instead of unavailable, before the shard has a catalog update.
	RejectsUnreceivedAssets bool
	// IgnoresLeaseIfUnrestricted executes every unrestricted operation with a stale lease, not only an operator's.
	IgnoresLeaseIfUnrestricted bool
	// IgnoresSwitchesAtOwner checks a switch only on the player's shard.
	IgnoresSwitchesAtOwner bool
	// BroadcastsOldFreezes sends the freezes of format.Version1 to every shard, not only to those with the player's escrow.
	BroadcastsOldFreezes bool
	// OmitsRefundLimits makes a refund claimable if a lowered limit leaves no room for it.
	OmitsRefundLimits bool
	// SendsOfferAttributes repeats items' attributes in a changed offer, and does not limit a party's pending offers.
	SendsOfferAttributes bool
	// OmitsUnpaidMarks does not mark a trade's offer for which the recipient has given nothing.
	OmitsUnpaidMarks bool
	// OmitsEpochClock derives a restore's epoch from the entry's time alone, and does not record the IDs that it skips.
	OmitsEpochClock bool
	// SharesDrawSeeds gives every shard a draw's seed at its creation, and no totals with its outcome.
	SharesDrawSeeds bool
	// KeepsRestoredSerials sells the unsold copies of a restored drop under their first serials.
	KeepsRestoredSerials bool
	// OmitsOlderAuctionCounts does not report the auctions of a drop of format.Version1 to its creator.
	OmitsOlderAuctionCounts bool
	// OmitsDrawChanges keeps a draw's version when a shard reports or its close moves.
	OmitsDrawChanges bool
	// RejectsHiddenDropsLocally answers for an unannounced drop without asking its creator.
	RejectsHiddenDropsLocally bool
	// IgnoresBuyDatesAtOpening rejects a buy as drop_not_open by the shard's time alone.
	IgnoresBuyDatesAtOpening bool
	// ReopensSoldOutBuckets admits buyers while a donated copy passes through a bucket that was sold out.
	ReopensSoldOutBuckets bool
	// OmitsSettingRelay sends a switch, and a whole catalog instead of a patch, only from the shard that has decided it.
	OmitsSettingRelay bool
	// OmitsCatalogRefusalCause does not record why a catalog update was refused.
	OmitsCatalogRefusalCause bool
	// OmitsSettingDates sends no cell time with a setting, and dates a broadcast's result by its last acknowledgement.
	OmitsSettingDates bool
	// OmitsRestrictionHistory judges a listing that is settled late by the freezes and bindings in force at the settlement.
	OmitsRestrictionHistory bool
	// AttributesExpiryToCaller names in the ledger the caller whose request has settled a due listing.
	AttributesExpiryToCaller bool
	// KeepsFloorOfClosedAuction rejects a bid on the known floor of an auction that may have closed, and sends no fact with a won one.
	KeepsFloorOfClosedAuction bool
}

var rulesOfVersion2 = untilVersion2{
	OmitsKeyVariants:            true,
	ComparesOnlyFingerprints:    true,
	AbandonsPlayersKeysDirectly: true,
	OmitsFailedAttempts:         true,
	OmitsFutureKeys:             true,
	DeletesPartialKeyBuckets:    true,
	OmitsLedgerCounts:           true,
	PrunesLargeSegmentsEarly:    true,
	OmitsQuotas:                 true,
	RejectsUnreceivedAssets:     true,
	IgnoresLeaseIfUnrestricted:  true,
	IgnoresSwitchesAtOwner:      true,
	BroadcastsOldFreezes:        true,
	OmitsRefundLimits:           true,
	SendsOfferAttributes:        true,
	OmitsUnpaidMarks:            true,
	OmitsEpochClock:             true,
	SharesDrawSeeds:             true,
	KeepsRestoredSerials:        true,
	OmitsOlderAuctionCounts:     true,
	OmitsDrawChanges:            true,
	RejectsHiddenDropsLocally:   true,
	IgnoresBuyDatesAtOpening:    true,
	ReopensSoldOutBuckets:       true,
	OmitsSettingRelay:           true,
	OmitsCatalogRefusalCause:    true,
	OmitsSettingDates:           true,
	OmitsRestrictionHistory:     true,
	AttributesExpiryToCaller:    true,
	KeepsFloorOfClosedAuction:   true,
}
