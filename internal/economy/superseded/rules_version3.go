package superseded

// untilVersion3 has the rules that format.Version4 has replaced.
type untilVersion3 struct {
	// ConfirmsSupersededControls confirms a control on a shard on which another value prevails.
	ConfirmsSupersededControls bool
	// DatesRestrictionsByDecision dates a freeze or a binding by the deciding cell's clocks, instead of by the entry that applies it.
	DatesRestrictionsByDecision bool
	// IssuesRoundedIDs also issues the IDs that a client can produce by rounding another one to a double.
	IssuesRoundedIDs bool
	// OmitsEmptyCredits writes no ledger entry for a sale without proceeds, or a trade in which the player gets nothing.
	OmitsEmptyCredits bool
}

var rulesOfVersion3 = untilVersion3{
	IssuesRoundedIDs:            true,
	OmitsEmptyCredits:           true,
	DatesRestrictionsByDecision: true,
	ConfirmsSupersededControls:  true,
}
