// Package superseded names the rules of released cluster versions that a later version has replaced.
// They stay so that the logs of those versions replay. The current rules are the zero value of Rules.
package superseded

import "github.com/sulvane/sunreach/internal/base/format"

// Rules says which superseded rules are in force. Each is declared in the file of the last version that has it.
type Rules struct {
	untilVersion1
	untilVersion2
	untilVersion3
	untilVersion4
}

// SelectRules returns the superseded rules that version applies.
func SelectRules(version format.Version) (rules Rules) {
	switch version {
	case format.Version1:
		rules.untilVersion1 = rulesOfVersion1
		fallthrough
	case format.Version2:
		rules.untilVersion2 = rulesOfVersion2
		fallthrough
	case format.Version3:
		rules.untilVersion3 = rulesOfVersion3
		fallthrough
	case format.Version4:
		rules.untilVersion4 = rulesOfVersion4
	}
	return rules
}
