package drop

import "github.com/sulvane/sunreach/internal/base/format"

// The superseded rules keep their state in these types. The current rules leave it zero.
type (
	supersededState      = version3State
	supersededDefinition = version3Definition
	supersededWindow     = version3Window
	supersededAuctions   = version3Auctions
	supersededCounts     = upgradeProgress
	supersededReports    = version1Auctions
)

// marketView implements market.Drops.
type marketView struct {
	*AuctionSet
	supersededAuctions
}

// ruleSets has the implementations of deadlineRules.
type ruleSets struct {
	version3 *version3Rules
}

func newRuleSets(m *Module) ruleSets {
	return ruleSets{version3: &version3Rules{m.admission, m.firstCome, m.Entries, m.Draws}}
}

// SelectRules makes the module apply the deadlineRules of version.
func (m *Module) SelectRules(format.Version) { m.deadlines = m.version3 }
