package simulator

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// network delays, loses, duplicates and reorders the frames between machines.
type network struct {
	*simulation
	links map[[2]topology.NodeID]*link
	// regionLatencies has each region's share of a one-way delay between regions.
	regionLatencies []time.Duration
	// The probabilities apply to each frame. A fault raises them for a while.
	lossProbability, duplicationProbability, reorderingProbability float64
	impairments                                                    map[*machine]*impairment
	// onFrame, if set, gets each frame that a node sends.
	onFrame func(from, to *machine, class transport.Class, frame []byte)
}

// link is one direction between two machines.
type link struct {
	from, to *machine
	latency  time.Duration
	// cutCount is the number of partitions that include the link.
	cutCount int
	// lastArrival keeps each connection's frames in order.
	lastArrival [transport.ClassBulk + 1]time.Duration
	// heldFrames were sent during a cut and arrive when it heals, as TCP
	// retransmissions do.
	heldFrames []func()
	// nextResetAt limits the rate of refused connections, as redial backoff does.
	nextResetAt time.Duration
}

const (
	maxHeldFrameCount = 64
	redialInterval    = 100 * time.Millisecond
	// silentPathTimeout is how long a cut lasts before the transport redials.
	silentPathTimeout = 2 * time.Second
)

func newNetwork(s *simulation) *network {
	n := &network{simulation: s, links: map[[2]topology.NodeID]*link{}, impairments: map[*machine]*impairment{}}
	for range s.world.Regions {
		n.addRegion()
	}
	return n
}

func (n *network) addRegion() {
	n.regionLatencies = append(n.regionLatencies, n.random.drawDuration(20*time.Millisecond, 62*time.Millisecond))
}

func (n *network) getLink(from, to *machine) *link {
	key := [2]topology.NodeID{from.id, to.id}
	found := n.links[key]
	if found == nil {
		found = &link{from: from, to: to, latency: n.random.drawDuration(100*time.Microsecond, time.Millisecond)}
		if n.links[key] = found; from.region != to.region {
			found.latency = n.regionLatencies[from.region] + n.regionLatencies[to.region]
		}
	}
	return found
}

func (n *network) sendFrame(from, to *machine, class transport.Class, frame []byte) {
	n.traceEvent(uint64(from.id)<<16|uint64(to.id), frame)
	if n.onFrame != nil {
		n.onFrame(from, to, class, frame)
	}
	link := n.getLink(from, to)
	deliver := func() {
		switch process := to.process; {
		case process != nil:
			// The transport accepts only the nodes of its own topology, and the live frames of later ones in its region.
			world := process.engine.GetWorld()
			if sender, _ := world.FindNode(from.id); sender != nil || from.id > world.LastNodeID && class == transport.ClassLive && from.region == to.region {
				process.post(func() { process.engine.Receive(from.id, class, slices.Clone(frame)) })
			}
		case to.refusesConnections:
			n.resetConnection(to, from)
		}
	}
	if link.cutCount > 0 {
		if len(link.heldFrames) < maxHeldFrameCount && n.random.drawBool(0.2) {
			link.heldFrames = append(link.heldFrames, deliver)
		}
		return
	}
	if n.random.drawBool(n.lossProbability) {
		n.result.FaultCounts["frame_lost"]++
		return
	}
	arrival := max(link.lastArrival[class], n.now+link.latency+n.random.drawDuration(0, link.latency/8)+n.drawImpairmentDelay(from, len(frame)))
	link.lastArrival[class] = arrival
	if n.random.drawBool(n.reorderingProbability) {
		n.result.FaultCounts["frame_reordered"]++
		arrival += n.drawLongDelay()
	}
	n.scheduleAt(arrival, deliver)
	// Forwarded calls rely on TCP to deliver a frame at most once.
	if class != transport.ClassLive && n.random.drawBool(n.duplicationProbability) {
		n.result.FaultCounts["frame_duplicated"]++
		n.scheduleAt(arrival+n.drawLongDelay(), deliver)
	}
}

// drawLongDelay is usually a few milliseconds and sometimes outlasts a restart.
func (n *network) drawLongDelay() time.Duration {
	return n.random.drawDuration(0, drawElement(n.random, []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second}))
}

// resetConnection tells observer that its connection to failed was reset or refused.
func (n *network) resetConnection(failed, observer *machine) {
	link := n.getLink(failed, observer)
	if link.cutCount > 0 || n.now < link.nextResetAt {
		return
	}
	link.nextResetAt = n.now + redialInterval
	n.scheduleAfter(link.latency, func() {
		if process := observer.process; process != nil {
			process.post(func() { process.engine.OnConnectionReset(failed.id) })
		}
	})
}

// restorePath tells dialer that its connection attempts to target are answered again.
func (n *network) restorePath(dialer, target *machine) {
	process := dialer.process
	if process == nil || target.process == nil || n.getLink(dialer, target).cutCount+n.getLink(target, dialer).cutCount > 0 {
		return
	}
	for _, class := range [...]transport.Class{transport.ClassLive, transport.ClassBulk} {
		process.post(func() { process.engine.OnPathRestored(target.id, class) })
	}
}

// cutLinks silently stops the frames from senders to receivers, and returns
// the function that heals the cut, which may be called more than once.
func (n *network) cutLinks(senders, receivers []*machine, isOneWay bool) (heal func()) {
	var links []*link
	for _, from := range senders {
		for _, to := range receivers {
			if links = append(links, n.getLink(from, to)); !isOneWay {
				links = append(links, n.getLink(to, from))
			}
		}
	}
	for _, link := range links {
		link.cutCount++
	}
	cutAt := n.now
	return func() {
		for _, link := range links {
			if link.cutCount--; link.cutCount == 0 {
				for _, deliver := range link.heldFrames {
					n.scheduleAfter(link.latency, deliver)
				}
				if link.heldFrames = nil; n.now-cutAt > silentPathTimeout {
					n.scheduleAfter(2*link.latency+n.random.drawDuration(0, redialInterval), func() { n.restorePath(link.from, link.to) })
				}
			}
		}
		links = nil
	}
}
