package simulator

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
)

// An ordinary run rarely has a leader whose interval is minutes wide: that needs a demoted node, a wrong clock and a
// restart at once, and no other region. So every unsureClockSeedInterval-th seed starts with them.
const unsureClockSeedInterval = 31

func isUnsureClockSeed(seed uint64) bool {
	return seed%unsureClockSeedInterval == unsureClockSeedInterval-1
}

var unsureClockRequestKinds = []requestKind{{2, (*workload).issueExchange}, {1, (*workload).issueClosure}}

func drawUnsureClockRegions(random source) []topology.RegionSpecification {
	return []topology.RegionSpecification{newRegion(0, 3, 2+random.IntN(2))}
}

// runUnsureClock moves players, and repeats their writes, before and after the wrong clock is corrected.
func (s *simulation) runUnsureClock() {
	const duration = 10 * time.Second
	workload, faults := newWorkload(s), newFaultInjector(s)
	s.machines[0].killProcess()
	s.runFor(30 * time.Second)
	faults.injectFault(faultKind{"unsure_clock", func(f *faultInjector, target *machine) func() {
		return f.stepClockBy(target, f.random.drawDuration(-20*time.Minute, time.Hour))
	}}, s.machines[1], s.random.drawDuration(duration/2, 2*duration))
	for _, member := range s.machines[1:] {
		member.killProcess()
	}
	for _, member := range s.machines[1:] {
		member.startProcess()
	}
	workload.issueRequests(unsureClockRequestKinds, duration, 200*time.Millisecond)
	for range 20 {
		workload.scheduleRequest(s.random.drawDuration(0, duration), workload.issueFutureMintAndMove)
	}
	s.runFor(2 * duration)
	faults.healAll()
	s.runFor(duration)
	s.awaitRecovery()
}

// issueFutureMintAndMove mints for a new player with a key near the limit of the future. Then the player moves and repeats it.
func (w *workload) issueFutureMintAndMove() {
	actor, mint := &player{id: w.drawNewID()}, &sunreachv1.Mint{Reason: "seed", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 100}}}
	request := w.newRequest(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}})
	lead := idempotency.MaxClockLead + w.random.drawDuration(-5*time.Second, 10*time.Second)
	request.IdempotencyKey = client.DeriveKey(w.getWallTime().Add(lead).Time(), request.IdempotencyKey)
	var handleResponse func(*sunreachv1.WriteResponse)
	handleResponse = func(response *sunreachv1.WriteResponse) {
		if response.Outcome == sunreachv1.Outcome_OUTCOME_OK {
			actor.committed = append(actor.committed, committedWrite{request, response})
			w.scheduleRequest(w.random.drawDuration(0, 3*time.Second), func() { w.issueMove(actor) })
			return
		}
		// key_in_future is not final.
		w.scheduleRequest(time.Second, func() { w.startWrite(write{request: request, isRepeat: true, done: handleResponse}) })
	}
	w.startWrite(write{request: request, done: handleResponse})
}
