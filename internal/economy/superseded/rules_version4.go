package superseded

// untilVersion4 has the rules that format.Version5 has replaced.
type untilVersion4 struct {
	// DecidesPhaseOnControlShard sends each change of a drop's phase to the region's control shard, even if that is stalled.
	DecidesPhaseOnControlShard bool
	// RelaysThroughFirstShards passes on switches and the controls of drops only through shard 0 of each region.
	RelaysThroughFirstShards bool
	// ReservesSharesInCellTime counts a bucket's reservation in cell time, also after a close.
	ReservesSharesInCellTime bool
	// AdvancesShownClose lets a reschedule move an auction's close before the closes_at that it has shown.
	AdvancesShownClose bool
	// ExpiresAuctionsBeforeOpeningIsFinal lets a drop's auction expire unsold although its creator may have postponed the drop.
	ExpiresAuctionsBeforeOpeningIsFinal bool
	// NumbersAuctionsAcrossShards gives each auction of a drop a sequence number of its own, although its ID has the shard too.
	NumbersAuctionsAcrossShards bool
	// OmitsRefusedBids logs nothing of a bid that the leader refuses, so its auction can close before the retry.
	OmitsRefusedBids bool
	// OmitsNearlyFullShards logs no shards that lack disk space, so requests to them use their reserve.
	OmitsNearlyFullShards bool
	// RejectsOnFloorOfAnyAge answers bid_too_low from a cached floor, or from the leading bid, although the auction may have ended.
	RejectsOnFloorOfAnyAge bool
	// LimitsRepayments applies the inventory's limits to the part of a credit that repays a debt.
	LimitsRepayments bool
	// OmitsPrunedDebts leaves the players' debts out of the totals of the ledger's segments.
	OmitsPrunedDebts bool
	// MarksAnyAbandonment marks a player's write in an abandon_key's player_moved, which changes the region that it names, or answers with that write's rejection.
	MarksAnyAbandonment bool
	// ProbesKeysInSequence asks a player's earlier IDs one after another, and only for some answers. A move is not announced, and corrections do not follow it.
	ProbesKeysInSequence bool
	// KeepsErasuresInTheirRegion tells no other region of an erasure.
	KeepsErasuresInTheirRegion bool
	// IssuesRoundedSerials leaves a long range of serials among the values that a double rounds.
	IssuesRoundedSerials bool
	// LimitsOffersOnlyPerPlayer sends, returns and delivers a large offer however much its channel holds.
	LimitsOffersOnlyPerPlayer bool
	// OmitsEntryVersions records no version that precedes a change without a ledger entry.
	OmitsEntryVersions bool
	// LimitsMovedMail applies the mailbox's limit again to the mail that follows a move.
	LimitsMovedMail bool
	// KeepsTradesOfClosedIDs leaves a trade open whose counterparty has moved or been erased, and sinks an unpaid offer to an erased one.
	// It stores no invitation for a counterparty that does not exist yet.
	KeepsTradesOfClosedIDs bool
	// StartsDurationsAtLowerBound counts the duration of a trade or a mail from the shard's time, however far that may lag.
	StartsDurationsAtLowerBound bool
	// LimitsGracePeriods ends the renewals of a grace period after 60 s, even right after a gap.
	LimitsGracePeriods bool
	// RefusesUncertainBuyDates refuses a buy_drop whose date is only a lower bound.
	RefusesUncertainBuyDates bool
	// SharesTimerBudget gives all classes of timer one rate, which the earliest take.
	SharesTimerBudget bool
	// SettlesListingsByDeadline gives no auction priority over the listings that were due before it.
	SettlesListingsByDeadline bool
	// ChargesOrdersByQuantity lets a waiting order keep its turn, whatever work it has caused.
	ChargesOrdersByQuantity bool
	// KeepsReceiptsInMemory decides every redemption and reversal at once, so no receipt can be evicted.
	KeepsReceiptsInMemory bool
	// RecordsReceiptWithoutPlayer makes player_not_found final for the permanent key of a redeem_receipt.
	RecordsReceiptWithoutPlayer bool
}

var rulesOfVersion4 = untilVersion4{
	DecidesPhaseOnControlShard: true,
	RelaysThroughFirstShards:   true,
	ReservesSharesInCellTime:   true,
	RejectsOnFloorOfAnyAge:     true,
	OmitsRefusedBids:           true,
	OmitsNearlyFullShards:      true,
	AdvancesShownClose:         true,

	ExpiresAuctionsBeforeOpeningIsFinal: true,
	NumbersAuctionsAcrossShards:         true,
	LimitsGracePeriods:                  true,
	RefusesUncertainBuyDates:            true,

	MarksAnyAbandonment:         true,
	ProbesKeysInSequence:        true,
	LimitsMovedMail:             true,
	KeepsTradesOfClosedIDs:      true,
	OmitsPrunedDebts:            true,
	IssuesRoundedSerials:        true,
	LimitsOffersOnlyPerPlayer:   true,
	OmitsEntryVersions:          true,
	KeepsErasuresInTheirRegion:  true,
	LimitsRepayments:            true,
	StartsDurationsAtLowerBound: true,
	SharesTimerBudget:           true,
	SettlesListingsByDeadline:   true,
	ChargesOrdersByQuantity:     true,
	KeepsReceiptsInMemory:       true,
	RecordsReceiptWithoutPlayer: true,
}
