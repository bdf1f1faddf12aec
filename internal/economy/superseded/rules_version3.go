package superseded

// untilVersion3 has the rules that format.Version4 has replaced.
type untilVersion3 struct {
}

var rulesOfVersion3 = untilVersion3{}
