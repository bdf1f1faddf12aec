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
	openTime *openTimeRules
	// conversions is set from the upgrade to format.Version4 until the entry begins.
	conversions map[uint64]conversion
}

func newRuleSets(m *Module) ruleSets {
	return ruleSets{version3: &version3Rules{m.admission, m.firstCome, m.Entries, m.Draws}, openTime: newOpenTimeRules(m)}
}

// SelectRules makes the module apply the deadlineRules of version.
func (m *Module) SelectRules(version format.Version) {
	if version <= format.Version3 {
		m.deadlines = m.version3
		return
	}
	if m.deadlines == m.version3 {
		m.conversions = m.version3.planConversions()
	}
	m.deadlines = m.openTime
}

// BeginEntry runs before an entry's timers.
func (m *Module) BeginEntry(transition Transition) {
	m.replacedOpenings = m.replacedOpenings[:0]
	if m.conversions != nil {
		m.openTime.convertDrops(m.conversions, transition)
		m.openTime.deferAnnouncements(0) // The upgrade starts a grace period.
		m.conversions = nil
	}
	m.deadlines.beginEntry(transition)
}
