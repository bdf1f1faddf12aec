package superseded

// untilVersion3 has the rules that format.Version4 has replaced.
type untilVersion3 struct {
	// ConfirmsSupersededControls confirms a control on a shard on which another value prevails.
	ConfirmsSupersededControls bool
}

var rulesOfVersion3 = untilVersion3{
	ConfirmsSupersededControls: true,
}
