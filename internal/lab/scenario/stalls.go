package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Stalls pauses one node of a region after another, as a shared host does. No request is exempt.
type Stalls struct {
	// Period is the time between the starts of two pauses. Zero disables the stalls.
	Period Duration `toml:"period"`
	// At is the start of the first pause.
	At       Duration `toml:"at"`
	MinPause Duration `toml:"min_pause"`
	MaxPause Duration `toml:"max_pause"`
	// Region has the nodes. The default is the region with the highest weight.
	Region string `toml:"region"`
}

// IsEnabled reports whether the scenario has stalls.
func (s Stalls) IsEnabled() bool { return s.Period.Duration != 0 }

// FindLargestRegion returns the name of the first region with the highest weight.
func (w World) FindLargestRegion() string {
	return slices.MaxFunc(w.Regions, func(first, second Region) int { return cmp.Compare(first.Weight, second.Weight) }).Name
}

// DrawStalls returns the pauses of Stalls, which rotate through nodeNames. The durations are
// a stratified sample, so that every seed covers the range from MinPause to MaxPause.
func (s *Scenario) DrawStalls(random *rand.Rand, nodeNames []string) []Fault {
	stalls := s.Stalls
	if !stalls.IsEnabled() {
		return nil
	}
	faults := make([]Fault, (s.Duration.Duration-stalls.At.Duration-stalls.MaxPause.Duration)/stalls.Period.Duration+1)
	firstNodeIndex, pauseRange := random.IntN(len(nodeNames)), float64(stalls.MaxPause.Duration-stalls.MinPause.Duration)
	for index, stratum := range random.Perm(len(faults)) {
		quantile := (float64(stratum) + random.Float64()) / float64(len(faults))
		faults[index] = Fault{
			Kind: FaultPause, Node: nodeNames[(firstNodeIndex+index)%len(nodeNames)],
			At:       Duration{stalls.At.Duration + time.Duration(index)*stalls.Period.Duration},
			Duration: Duration{stalls.MinPause.Duration + time.Duration(quantile*pauseRange)},
		}
	}
	return faults
}

func (v *validator) checkStalls() {
	stalls := v.scenario.Stalls
	if !stalls.IsEnabled() {
		return
	}
	checkRange(v, "stalls.period", stalls.Period.Duration, 10*time.Millisecond, maxDuration)
	checkRange(v, "stalls.max_pause", stalls.MaxPause.Duration, time.Millisecond, stalls.Period.Duration)
	checkRange(v, "stalls.min_pause", stalls.MinPause.Duration, time.Millisecond, stalls.MaxPause.Duration)
	v.checkInterval("stalls.", stalls.At, stalls.MaxPause.Duration)
	v.checkOptionalRegion("stalls.region", stalls.Region)
}
