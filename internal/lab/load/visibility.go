package load

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// visibilityProbe times how long writes in one region take to become visible in
// others. The writer and the reader follow the same schedule and exchange
// nothing, so they can be on different machines.
type visibilityProbe struct {
	source       topology.RegionID
	destinations []topology.RegionID
	arrivals     schedule
	// Polls start firstPollDelay after the write's scheduled time and end at
	// timeout. With backsOff, their interval grows with the time that has passed.
	firstPollDelay, pollInterval, timeout time.Duration
	backsOff                              bool
	newWrite                              func(w *worker, index int) *request
	newRead                               func(index int) *request
	isVisible                             func(index int, response *sunreachv1.ReadResponse) bool
	// record gets the time from the write's scheduled time until it was visible.
	record func(w *worker, index int, timing sample)
}

func (p *plan) addVisibilityProbe(probe visibilityProbe) {
	writes := p.addLoad(probe.source, probe.arrivals, func(w *worker, index int, scheduled time.Duration) {
		r := probe.newWrite(w, index)
		r.operation, r.class, r.scheduled = "probe", classLoad, scheduled
		w.sendWrite(r)
	})
	for _, destination := range probe.destinations {
		p.addLoad(destination, probe.arrivals, func(w *worker, index int, scheduled time.Duration) {
			probe.schedulePoll(w, index, scheduled, scheduled+probe.firstPollDelay)
		}).jitterSeed = writes.jitterSeed
	}
}

func (probe *visibilityProbe) schedulePoll(w *worker, index int, scheduled, at time.Duration) {
	w.addTimer(at, func() {
		r := probe.newRead(index)
		r.class = classPoll
		r.onRead = func(response *sunreachv1.ReadResponse) {
			now, isVisible := w.lastCompleted, probe.isVisible(index, response)
			if isVisible || now-scheduled > probe.timeout {
				probe.record(w, index, sample{r.route, scheduled, now, isVisible})
				return
			}
			interval := probe.pollInterval
			if probe.backsOff {
				interval = max(interval, (now-scheduled-probe.firstPollDelay)/10)
			}
			probe.schedulePoll(w, index, scheduled, now+interval)
		}
		w.sendFirstCall(r)
	})
}
