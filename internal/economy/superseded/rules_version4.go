package superseded

// untilVersion4 has the rules that format.Version5 has replaced.
type untilVersion4 struct {
	// RecordsReceiptWithoutPlayer makes player_not_found final for the permanent key of a redeem_receipt.
	RecordsReceiptWithoutPlayer bool
}

var rulesOfVersion4 = untilVersion4{
	RecordsReceiptWithoutPlayer: true,
}
