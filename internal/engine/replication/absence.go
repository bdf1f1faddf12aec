package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	absenceQueryInterval = 200 * time.Millisecond
	// placementQueryCount is the number of rounds that ask only a shard's placement. The first may only open the sessions.
	placementQueryCount = 3
)

// absenceCheck confirms that the node needs no replica of the other shards of its region. An empty or old disk lacks
// tombstones and replicas as it lacks entries, and the topology does not say which shards have a member on a node. So in
// each run, a shard without a replica here is unconfirmed until the node has a current tombstone from its leader.
// The node serves meanwhile, but its cell tolerates no other faulty disk.
type absenceCheck struct {
	host *Host
	// answers has the configuration of each absenceAnswer since the shard last had a replica here.
	answers map[topology.ShardID]configuration
	// roundCount is the number of consecutive rounds of queries.
	roundCount  int
	nextQueryAt time.Duration
}

// listUnconfirmedShards omits the shards whose replica has data or is placed here, because that has its own readiness.
func (a *absenceCheck) listUnconfirmedShards() []topology.ShardID {
	h := a.host
	_, cell := h.world.FindNode(h.config.Node)
	if cell == nil || !h.protocol.hasTombstones {
		return nil
	}
	return slices.DeleteFunc(h.world.Regions.ListRegionShards(cell.Region), func(shard topology.ShardID) bool {
		answer, isAnswered := a.answers[shard]
		return h.needsReplica(shard) || isAnswered && h.tombstones.isDurable(shard, answer)
	})
}

// needsReplica is false without a replica, and for an empty one that only an invitation has created.
func (h *Host) needsReplica(shard topology.ShardID) bool {
	g := h.groupsByShard[shard]
	return g != nil && (!g.isEmpty() || g.isPlacedHere())
}

// tick asks each unconfirmed shard's placement, and then also the region's cells in turn, because a shard that moves has its leader in any.
func (a *absenceCheck) tick() {
	h := a.host
	if h.now < a.nextQueryAt {
		return
	}
	a.nextQueryAt = h.now + absenceQueryInterval
	shards := a.listUnconfirmedShards()
	if len(shards) == 0 {
		a.roundCount = 0
		return
	}
	cells := h.listRegionCells(shards[0].Region())
	a.roundCount++
	for _, shard := range shards {
		for index, cell := range cells {
			if slices.Contains(cell.Shards, shard) || a.roundCount > placementQueryCount && index == a.roundCount%len(cells) {
				for _, node := range h.listOtherPeers(cell) {
					h.getPeer(node).send(absenceQuery{shard, h.incarnation})
				}
			}
		}
	}
}

// absenceQuery is a linearizable read of a shard's configuration. A deposed leader's may precede a replica that the sender has lost.
type absenceQuery struct {
	shard topology.ShardID
	// incarnation is the sender's.
	incarnation uint64
}

// pendingAbsenceQuery waits for the leadership check with ticket.
type pendingAbsenceQuery struct{ incarnation, ticket uint64 }

func (q absenceQuery) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(appendMessageHeader(buffer, kindAbsenceQuery, q.shard), q.incarnation)
}

func (q absenceQuery) deliver(host *Host, from *peer) {
	if g := host.groupsByShard[q.shard]; g != nil && g.isServing() && g.leadership.absenceQueries[from.node].incarnation != q.incarnation {
		g.leadership.absenceQueries[from.node] = pendingAbsenceQuery{q.incarnation, host.RequestRead(q.shard)}
	}
}

// answerAbsenceQueries gives no answer to a node that has or should have a member.
func (l *leadership) answerAbsenceQueries() {
	g := l.group
	if len(l.absenceQueries) == 0 || !g.isSettled() {
		return
	}
	nodes := slices.Concat(g.listExpectedNodes(), replicastore.ListNodes(g.data.Configuration.ListMembers()))
	for _, node := range slices.Sorted(maps.Keys(l.absenceQueries)) {
		if query := l.absenceQueries[node]; query.ticket <= g.reads.confirmedTicket {
			if delete(l.absenceQueries, node); !slices.Contains(nodes, node) {
				g.host.getPeer(node).send(absenceAnswer{g.shard, query.incarnation, g.data.Configuration})
			}
		}
	}
}

// absenceAnswer has a settled configuration without a member on the recipient, which was current after the query.
type absenceAnswer struct {
	shard       topology.ShardID
	incarnation uint64
	settled     configuration
}

func (a absenceAnswer) appendTo(buffer []byte) []byte {
	return a.settled.AppendTo(wire.AppendUvarints(appendMessageHeader(buffer, kindAbsenceAnswer, a.shard), a.incarnation))
}

func (a absenceAnswer) deliver(host *Host, _ *peer) {
	if a.incarnation != host.incarnation || host.needsReplica(a.shard) {
		return
	}
	if invited := host.groupsByShard[a.shard]; invited != nil {
		host.removeGroup(invited)
	}
	host.absence.answers[a.shard] = a.settled
	host.tombstones.queueWrite(a.shard, a.settled)
}
