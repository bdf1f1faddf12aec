package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// overloadFactor is the multiple of the peak goodput at which a run counts as overloaded.
const overloadFactor = 2

// Goodput is the mean committed rate over all steps with one offered rate.
type Goodput struct {
	OfferedWritesPerSecond float64 `json:"offered_writes_per_second"`
	WritesPerSecond        float64 `json:"writes_per_second"`
}

// listGoodputs returns one element for each offered rate of steps, in ascending order.
func listGoodputs(steps []Step) (goodputs []Goodput) {
	writeCounts, seconds := map[float64]float64{}, map[float64]float64{}
	for _, step := range steps {
		stepSeconds := float64(step.EndSecond - step.StartSecond)
		writeCounts[step.OfferedWritesPerSecond] += step.WritesPerSecond * stepSeconds
		seconds[step.OfferedWritesPerSecond] += stepSeconds
	}
	for _, offered := range slices.Sorted(maps.Keys(seconds)) {
		goodputs = append(goodputs, Goodput{offered, roundTo(writeCounts[offered]/seconds[offered], 0)})
	}
	return goodputs
}

// addGoodput compares the peak goodput with the lowest at any offered rate of at
// least overloadFactor times the peak. It adds nothing without such a rate.
func (r *Report) addGoodput() {
	goodputs := listGoodputs(r.Steps)
	if len(goodputs) == 0 {
		return
	}
	compareGoodputs := func(a, b Goodput) int { return cmp.Compare(a.WritesPerSecond, b.WritesPerSecond) }
	peak := slices.MaxFunc(goodputs, compareGoodputs).WritesPerSecond
	index := slices.IndexFunc(goodputs, func(goodput Goodput) bool { return goodput.OfferedWritesPerSecond >= overloadFactor*peak })
	if index < 0 || peak == 0 {
		return
	}
	r.Goodputs = goodputs
	r.OverloadGoodputShare = new(roundTo(slices.MinFunc(goodputs[index:], compareGoodputs).WritesPerSecond/peak, 3))
}

func (r *Report) writeGoodput(output io.Writer) {
	if r.OverloadGoodputShare == nil {
		return
	}
	for _, goodput := range r.Goodputs {
		fmt.Fprintf(output, "Offered %s writes/s, committed %s\n", formatCount(goodput.OfferedWritesPerSecond), formatCount(goodput.WritesPerSecond))
	}
	fmt.Fprintf(output, "At twice the capacity or more, the lowest goodput is %.1f%% of its peak\n", 100**r.OverloadGoodputShare)
}
