package superseded

// untilVersion3 has the rules that format.Version4 has replaced.
type untilVersion3 struct {
	// ConfirmsSupersededControls confirms a control on a shard on which another value prevails.
	ConfirmsSupersededControls bool
	// DatesRestrictionsByDecision dates a freeze or a binding by the deciding cell's clocks, instead of by the entry that applies it.
	DatesRestrictionsByDecision bool
	// IssuesRoundedIDs also issues the IDs that a client can produce by rounding another one to a double.
	IssuesRoundedIDs bool
	// SendsOwnEpoch puts apply.Context.Epoch into messages, which no receiver reads, instead of ResumedEpoch.
	SendsOwnEpoch bool
	// OmitsCatalogParts sends a catalog patch of any size in one message.
	OmitsCatalogParts bool
	// OmitsStoredCatalogPatches writes the whole catalog to the checkpoint after each update.
	OmitsStoredCatalogPatches bool
	// OmitsStalledShards logs no stalled shards, so a request to one is pending until it answers.
	OmitsStalledShards bool
	// OmitsEmptyCredits writes no ledger entry for a sale without proceeds, or a trade in which the player gets nothing.
	OmitsEmptyCredits bool
	// AnnouncesOnEveryShard lets each shard announce a drop by its own time, and create its auctions while it is hidden.
	AnnouncesOnEveryShard bool
	// RejectsPausedBidsAtBidder answers drop_paused on the bidder's shard, although the auction's time may run on its own.
	RejectsPausedBidsAtBidder bool
	// OmitsDefinitionToCreator sends a request to a drop's creator without the sender's copy of the definition.
	OmitsDefinitionToCreator bool
	// OmitsOperatorReasonMarks does not mark the ledger entries whose reason an operator has supplied.
	OmitsOperatorReasonMarks bool
	// OmitsVersionInPageTokens issues page tokens of get_player that a leader with the binary of format.Version3 accepts.
	OmitsVersionInPageTokens bool
	// OmitsNameChecksum keeps clients from sending known_name_checksum, which the binary of format.Version3 refuses over HTTP.
	OmitsNameChecksum bool
	// OmitsTradeInvitations tells a trade's counterparty neither of its opening nor of its end.
	OmitsTradeInvitations bool
}

var rulesOfVersion3 = untilVersion3{
	IssuesRoundedIDs:            true,
	SendsOwnEpoch:               true,
	OmitsCatalogParts:           true,
	OmitsStoredCatalogPatches:   true,
	OmitsStalledShards:          true,
	OmitsEmptyCredits:           true,
	DatesRestrictionsByDecision: true,
	ConfirmsSupersededControls:  true,
	AnnouncesOnEveryShard:       true,
	RejectsPausedBidsAtBidder:   true,
	OmitsDefinitionToCreator:    true,
	OmitsOperatorReasonMarks:    true,
	OmitsVersionInPageTokens:    true,
	OmitsNameChecksum:           true,
	OmitsTradeInvitations:       true,
}
