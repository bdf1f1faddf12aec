package superseded

// untilVersion4 has the rules that format.Version5 has replaced.
type untilVersion4 struct {
	// LimitsRepayments applies the inventory's limits to the part of a credit that repays a debt.
	LimitsRepayments bool
	// StartsDurationsAtLowerBound counts the duration of a trade or a mail from the shard's time, however far that may lag.
	StartsDurationsAtLowerBound bool
	// RecordsReceiptWithoutPlayer makes player_not_found final for the permanent key of a redeem_receipt.
	RecordsReceiptWithoutPlayer bool
}

var rulesOfVersion4 = untilVersion4{
	LimitsRepayments:            true,
	StartsDurationsAtLowerBound: true,
	RecordsReceiptWithoutPlayer: true,
}
