package simulator

import (
	"slices"
	"time"
)

// minRetransmissionTimeout is Linux's.
const minRetransmissionTimeout = 200 * time.Millisecond

// impairment slows what one machine sends, without cutting it off.
type impairment struct {
	delay time.Duration
	// A lost frame arrives after a retransmission timeout, and holds up the later ones of its connection.
	lossProbability float64
	// bytesPerSecond is zero for no limit. busyUntil is when the frames so far have passed it.
	bytesPerSecond int
	busyUntil      time.Duration
}

// drawImpairmentDelay returns what the impairment of from adds to the delay of a frame.
func (n *network) drawImpairmentDelay(from *machine, sizeBytes int) time.Duration {
	current := n.impairments[from]
	if current == nil {
		return 0
	}
	delay := current.delay
	if current.bytesPerSecond > 0 {
		current.busyUntil = max(current.busyUntil, n.now) + time.Duration(sizeBytes)*time.Second/time.Duration(current.bytesPerSecond)
		delay += current.busyUntil - n.now
	}
	for timeout := minRetransmissionTimeout; n.random.drawBool(current.lossProbability); timeout *= 2 {
		delay += timeout
	}
	return delay
}

// impairMachine returns the function that ends the impairment, or nil if target has one.
func (n *network) impairMachine(target *machine, added impairment) (heal func()) {
	if n.impairments[target] != nil {
		return nil
	}
	n.impairments[target] = &added
	return func() { delete(n.impairments, target) }
}

func (f *faultInjector) delayNode(target *machine) func() {
	return f.network.impairMachine(target, impairment{delay: f.random.drawDuration(10*time.Millisecond, 300*time.Millisecond)})
}

func (f *faultInjector) dropNodePackets(target *machine) func() {
	return f.network.impairMachine(target, impairment{lossProbability: f.random.Float64() / 10})
}

func (f *faultInjector) limitBandwidth(target *machine) func() {
	return f.network.impairMachine(target, impairment{bytesPerSecond: 20_000 + f.random.IntN(200_000)})
}

// cutFromRegions separates target from all other regions, and from nothing in its own.
func (f *faultInjector) cutFromRegions(target *machine) func() {
	return f.network.cutLinks([]*machine{target}, slices.DeleteFunc(slices.Clone(f.machines), func(other *machine) bool { return other.region == target.region }), false)
}

func (f *faultInjector) pauseRepeatedly(target *machine) func() {
	return f.pausePeriodically(target, f.random.drawDuration(100*time.Millisecond, 600*time.Millisecond), f.random.drawDuration(time.Second, 2*time.Second))
}

// pauseNearTheStallTimeout makes target resume before, during or just after the election that a verdict starts.
func (f *faultInjector) pauseNearTheStallTimeout(target *machine) func() {
	return f.pausePeriodically(target, f.random.drawDuration(40*time.Millisecond, 150*time.Millisecond), f.random.drawDuration(300*time.Millisecond, 3*time.Second))
}

// pausePeriodically pauses target for duration at the start of each period.
func (f *faultInjector) pausePeriodically(target *machine, duration, period time.Duration) (heal func()) {
	isHealed := false
	var pause func()
	pause = func() {
		if isHealed {
			return
		}
		if resume := f.pauseNode(target); resume != nil {
			f.scheduleAfter(duration, resume)
		}
		f.scheduleAfter(period, pause)
	}
	pause()
	return func() { isHealed = true }
}
