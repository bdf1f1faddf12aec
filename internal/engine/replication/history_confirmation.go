package replication

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	historyConfirmationLifetime = time.Second
	// verificationTimeout is the silence of a historyVerification's peer after which another may replace it.
	verificationTimeout = 2 * maxRetransmitDelay
)

// confirmationKeys has no record and starts no missing range. A replica that lacks any history refuses an empty range.
var confirmationKeys = kv.Range{Lower: machineKeys.Lower, Upper: machineKeys.Lower}

// historyVerification makes one peer read every record that the replica lacks, and stores none.
// A peer learns of damage to its store only by reading it, so its confirmation alone proves nothing.
type historyVerification struct {
	// source is that of the peer's chunks. It changes if the peer reopens its store or replaces its replica.
	node   topology.NodeID
	source uint64
	// verified has the keys that the peer has read.
	verified kv.Ranges
	// requestedKey starts the unanswered request, which times out at dueAt.
	requestedKey       []byte
	isRepeated         bool
	requestedAt, dueAt time.Duration
	// awaitedSince is the time of the first request since the peer's last answer, or zero.
	awaitedSince, confirmedUntil time.Duration
}

func (v *historyVerification) isExpired(now time.Duration) bool {
	return v.node == 0 || v.awaitedSince != 0 && now >= v.awaitedSince+verificationTimeout
}

// ConfirmPeerHistory reports whether some replica is empty or lacks history, and whether for each
// such replica a peer has read all that it lacks, and has been complete ever since. The caller must
// poll. While that makes progress, the Host copies no history, so that it needs no disk space.
func (h *Host) ConfirmPeerHistory() bool {
	incomplete := slices.DeleteFunc(slices.Clone(h.groups), func(g *group) bool { return !g.isEmpty() && !g.lacksHistory() })
	if len(incomplete) == 0 || !h.hasVersion2() {
		return false
	}
	for _, g := range incomplete {
		if len(g.listUnverifiedRanges()) > 0 {
			g.advanceVerification()
			return false
		}
	}
	isConfirmed := true
	for _, g := range incomplete {
		g.requestConfirmations()
		// Only a leader proves that the peers have the entries that a discarded replica had acknowledged.
		isConfirmed = isConfirmed && h.now < g.verification.confirmedUntil && (!g.isEmpty() || g.leader != 0)
	}
	return isConfirmed
}

// CanVerifyReplicas reports whether ConfirmPeerHistory covers the records of replicas. It does not if the node has
// no replica of a shard any more, or if a forced membership may have dropped entries that only the copy has.
func (h *Host) CanVerifyReplicas(replicas []CopiedReplica) bool {
	return !slices.ContainsFunc(replicas, func(copied CopiedReplica) bool {
		g := h.groupsByShard[copied.Shard]
		return g == nil || g.term >= copied.term+ForcedTermStep/2
	})
}

func (g *group) listUnverifiedRanges() kv.Ranges {
	missing := missingHistory{}
	if g.isEmpty() {
		missing.ranges = kv.Ranges{machineKeys}
	} else if g.lacksHistory() {
		missing.ranges = g.data.historyReceiver.ranges
		missing.restartUnits(g.host.config.History)
	}
	return missing.ranges.Subtract(g.verification.verified...)
}

func (g *group) getMissingHistoryIndex() uint64 {
	if !g.lacksHistory() {
		return 0
	}
	return g.data.historyReceiver.index
}

func (g *group) requestConfirmations() {
	g.verification.awaitedSince = cmp.Or(g.verification.awaitedSince, g.host.now)
	for _, node := range g.placement {
		if node != g.host.config.Node {
			g.host.getPeer(node).send(&historyRequest{shard: g.shard, minIndex: g.getMissingHistoryIndex(), keys: confirmationKeys})
		}
	}
}

func (g *group) advanceVerification() {
	host, verification, unverified := g.host, &g.verification, g.listUnverifiedRanges()
	if verification.isExpired(host.now) {
		g.requestConfirmations()
		return
	}
	if host.historyDeferredUntil = host.now + historyConfirmationLifetime; len(unverified) == 0 || host.now < verification.dueAt {
		return
	} else if verification.isRepeated = verification.requestedKey != nil; verification.isRepeated {
		host.historyTimer.recordTimeout(historyRequestTimeout)
	}
	verification.requestedKey, verification.requestedAt, verification.awaitedSince = unverified[0].Lower, host.now, cmp.Or(verification.awaitedSince, host.now)
	verification.dueAt = host.now + host.historyTimer.getDelay(historyRequestTimeout)
	host.getPeer(verification.node).send(&historyRequest{
		shard: g.shard, minIndex: g.getMissingHistoryIndex(), keys: unverified[0], isVerification: host.world.GetClusterVersion() >= format.Version3,
	})
}

// receiveVerification reports whether chunk answers a request of ConfirmPeerHistory, and so must not be stored.
func (g *group) receiveVerification(chunk *historyChunk, from topology.NodeID) bool {
	now, verification := g.host.now, &g.verification
	isFromSource := from == verification.node && chunk.source == verification.source
	switch {
	case chunk.index == 0 || chunk.isPartial:
		return chunk.isVerification
	case bytes.Equal(chunk.keys.Upper, confirmationKeys.Upper):
		// A follower may lack the entries of a discarded replica, whose index is unknown.
		if !isFromSource && verification.isExpired(now) && (!g.isEmpty() || from == g.leader.getNode()) {
			*verification, isFromSource = historyVerification{node: from, source: chunk.source}, true
			g.advanceVerification()
		}
		if isFromSource {
			verification.awaitedSince, verification.confirmedUntil = 0, now+historyConfirmationLifetime
		}
		return true
	case isFromSource && verification.requestedKey != nil && bytes.Equal(chunk.keys.Lower, verification.requestedKey):
		if !verification.isRepeated {
			g.host.historyTimer.recordAnswer(now - verification.requestedAt)
		}
		verification.verified = verification.verified.Add(kv.Range{Lower: verification.requestedKey, Upper: chunk.keys.Upper})
		verification.requestedKey, verification.dueAt, verification.awaitedSince, verification.confirmedUntil = nil, 0, 0, 0
		g.advanceVerification()
		return true
	}
	// Such a chunk has no records, although its keys may have some.
	return chunk.isVerification || bytes.Equal(chunk.keys.Lower, confirmationKeys.Lower)
}
