package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// unreachableTimeout counts from when the last answered ping was sent, so a
	// partition in either direction is detected within it, whatever the round trip.
	unreachableTimeout = 1500 * time.Millisecond
	// answeringTimeout covers a ping interval with one target down, a 250 ms round
	// trip and the answer's wait for a tick.
	answeringTimeout = 800 * time.Millisecond
	// A region is overdue once its last answered ping is older than a round trip and
	// overdueMargin, which covers the interval and the answer's wait for a tick. It
	// then gets urgent pings on every tick, so that a lost packet, or data in front
	// of a ping, does not look like a partition.
	overdueMargin = 400 * time.Millisecond
	// ticksPerUrgentKeepalive keeps the connections for urgent pings open.
	ticksPerUrgentKeepalive = 50
	// stableDuration is how long a region must have answered before the node offers an
	// alternate route to it. The nodes of a cell notice a heal at different times.
	stableDuration = 3 * time.Second
	// A node pings a constant number of nodes per region, in turn, whatever the
	// world's size. Two keep the region reachable while one of them is replaced.
	pingTargetCount = 2
	ticksPerPing    = 2
	// targetTimeout leaves time for a TLS handshake over a 250 ms link.
	targetTimeout = 2 * time.Second
	// maxGatewayLag is exceeded when the first target has missed a ping and the second has not.
	maxGatewayLag = 500 * time.Millisecond
	// ticksPerReturnAttempt is how often a replaced target's preferred node is
	// pinged. Without a return, the nodes that start first would be all gateways.
	ticksPerReturnAttempt = 50
	// rejectionDuration postpones that return after a gateway has answered pings but relayed nothing.
	rejectionDuration = 5 * time.Minute
)

type pingTarget struct {
	// Both are indexes of regionHealth.nodes.
	current, preferred int
	// confirmedAt is the send time of the latest ping that the current node answered.
	confirmedAt, expiresAt time.Duration
	// returnsAt is the earliest time of a return to the preferred node.
	returnsAt time.Duration
}

// regionHealth is what a node knows about the path to one other region.
type regionHealth struct {
	nodes   []topology.NodeID
	targets []pingTarget
	// confirmedAt is the send time of the latest ping that any node answered.
	confirmedAt, roundTrip time.Duration
	// silentAt is the latest tick at which the region was silent, or the node's start.
	silentAt time.Duration
	// leastRoundTrips are those of the period that ends at periodEndsAt, and of the one before it.
	leastRoundTrips [2]time.Duration
	periodEndsAt    time.Duration
}

// baseRoundTripPeriod exceeds a drain, and lets the base follow a new route.
const baseRoundTripPeriod = 5 * time.Minute

func (r *regionHealth) recordRoundTrip(roundTrip, now time.Duration) {
	least := &r.leastRoundTrips
	if now >= r.periodEndsAt {
		least[0], least[1], r.periodEndsAt = roundTrip, cmp.Or(least[0], roundTrip), now+baseRoundTripPeriod
	}
	r.roundTrip, least[0] = roundTrip, min(least[0], roundTrip)
}

func (r *regionHealth) isSilent(now time.Duration) bool {
	return now-r.confirmedAt > unreachableTimeout
}

func (r *regionHealth) isOverdue(now time.Duration) bool {
	return !r.isSilent(now) && now-r.confirmedAt > min(r.roundTrip+overdueMargin, answeringTimeout)
}

// setNodes prefers targets far apart, so that they are in different cells, among the first preferredCount of nodes.
// A target stays at its current node until the preferred one answers, because that may not have started.
func (r *regionHealth) setNodes(nodes []topology.NodeID, preferredCount, offset int, now time.Duration) {
	previousNodes, previousTargets := r.nodes, r.targets
	r.nodes, r.targets = nodes, make([]pingTarget, min(pingTargetCount, preferredCount))
	for index := range r.targets {
		preferred := (offset + index*preferredCount/len(r.targets)) % preferredCount
		target := pingTarget{current: preferred, confirmedAt: r.confirmedAt, expiresAt: now + targetTimeout}
		if index < len(previousTargets) {
			if current := slices.Index(nodes, previousNodes[previousTargets[index].current]); current >= 0 {
				target = previousTargets[index]
				target.current = current
			}
		}
		target.preferred = preferred
		r.targets[index] = target
	}
}

// listTargetNodes returns the nodes of region, starting with preferredCount whose cells have shards. Any other cell may be switched off.
func listTargetNodes(world *topology.World, region topology.RegionID) (nodes []topology.NodeID, preferredCount int) {
	var others []topology.NodeID
	for _, cell := range world.Cells {
		for _, node := range cell.Nodes {
			switch {
			case cell.Region != region:
			case len(cell.Shards) > 0:
				nodes = append(nodes, node.ID)
			default:
				others = append(others, node.ID)
			}
		}
	}
	return append(nodes, others...), cmp.Or(len(nodes), len(others))
}

func (r *regionHealth) runTick(tickCount int, now time.Duration, requestAnswer func(topology.NodeID)) {
	if r.isSilent(now) {
		r.silentAt = now
	}
	for index := range r.targets {
		target := &r.targets[index]
		// While the whole region is silent the first target stays, so that a dial
		// is in progress at the moment of the heal.
		if now >= target.expiresAt && (index > 0 || !r.isSilent(now)) {
			r.replaceTarget(target, now)
		}
		if tickCount%(ticksPerPing*len(r.targets)) == ticksPerPing*index {
			requestAnswer(r.nodes[target.current])
		}
		if target.current != target.preferred && tickCount%ticksPerReturnAttempt == 0 && now >= target.returnsAt {
			requestAnswer(r.nodes[target.preferred])
		}
	}
}

// replaceTarget moves target to the next node that no target has or prefers.
func (r *regionHealth) replaceTarget(target *pingTarget, now time.Duration) {
	target.expiresAt = now + targetTimeout
	for step := 1; step < len(r.nodes); step++ {
		candidate := (target.current + step) % len(r.nodes)
		if !slices.ContainsFunc(r.targets, func(other pingTarget) bool {
			return other.preferred != target.preferred && (other.current == candidate || other.preferred == candidate)
		}) {
			target.current, target.confirmedAt = candidate, 0
			return
		}
	}
}

func (r *regionHealth) confirmNode(node topology.NodeID, sentAt, now time.Duration) {
	r.confirmedAt = max(r.confirmedAt, sentAt)
	for index := range r.targets {
		target := &r.targets[index]
		if r.nodes[target.preferred] == node && now >= target.returnsAt {
			target.current = target.preferred
		}
		if r.nodes[target.current] == node {
			target.confirmedAt, target.expiresAt = max(target.confirmedAt, sentAt), now+targetTimeout
		}
	}
}

func (r *regionHealth) expireNode(node topology.NodeID, now time.Duration) {
	for index := range r.targets {
		if target := &r.targets[index]; r.nodes[target.current] == node {
			target.confirmedAt, target.expiresAt = 0, now
		}
	}
}

// rejectCell moves each target that is in cell to a node of another one.
func (r *regionHealth) rejectCell(cell *topology.Cell, now time.Duration) {
	for index := range r.targets {
		target := &r.targets[index]
		for range cell.Nodes {
			if slices.ContainsFunc(cell.Nodes, func(node topology.Node) bool { return node.ID == r.nodes[target.current] }) {
				r.replaceTarget(target, now)
				target.returnsAt = now + rejectionDuration
			}
		}
	}
}

func (r *regionHealth) getGateway() topology.NodeID {
	gateway := &r.targets[0]
	for index := range r.targets {
		if r.targets[index].confirmedAt > gateway.confirmedAt+maxGatewayLag {
			gateway = &r.targets[index]
		}
	}
	return r.nodes[gateway.current]
}
