package superseded

// untilVersion4 has the rules that format.Version5 has replaced.
type untilVersion4 struct{}

var rulesOfVersion4 = untilVersion4{}
