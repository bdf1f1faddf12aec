package superseded

// untilVersion3 has the rules that format.Version4 has replaced.
type untilVersion3 struct {
	// ConfirmsSupersededControls confirms a control on a shard on which another value prevails.
	ConfirmsSupersededControls bool
	// DatesRestrictionsByDecision dates a freeze or a binding by the deciding cell's clocks, instead of by the entry that applies it.
	DatesRestrictionsByDecision bool
}

var rulesOfVersion3 = untilVersion3{
	DatesRestrictionsByDecision: true,
	ConfirmsSupersededControls:  true,
}
