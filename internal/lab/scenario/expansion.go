package scenario

import "slices"

// ExpansionKind is what an Expansion adds.
type ExpansionKind string

// The kinds of expansion.
const (
	// AddCell adds a cell to a region, and moves its share of the shards there.
	AddCell ExpansionKind = "add_cell"
	// AddRegion adds a region of one cell, without players.
	AddRegion ExpansionKind = "add_region"
)

// Expansion is a change of the topology during the load.
type Expansion struct {
	Kind   ExpansionKind `toml:"kind"`
	At     Duration      `toml:"at"`
	Region string        `toml:"region"`
}

func (v *validator) checkExpansion(prefix string, expansion Expansion) {
	v.checkInterval(prefix, expansion.At, 0)
	switch expansion.Kind {
	case AddCell:
		v.checkRegion(prefix+"region", expansion.Region)
	case AddRegion:
		if expansion.Region == "" || slices.ContainsFunc(v.scenario.World.Regions, func(region Region) bool { return region.Name == expansion.Region }) {
			v.addError("%sregion=%q must be a name that is not in world.regions", prefix, expansion.Region)
		}
	default:
		v.addError("%skind=%q must be %q or %q", prefix, expansion.Kind, AddCell, AddRegion)
	}
}
