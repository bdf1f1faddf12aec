package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// maxCurrentLag is how far a follower may be behind for its receipts to count as its shard's.
const maxCurrentLag = time.Second

// receiptRequest asks for the receipts that source has for shard. It takes the path of
// the shard's messages, and a node without a current replica of source forwards it once.
type receiptRequest struct {
	shard, source topology.ShardID
	origin        topology.NodeID
	// attempt selects the node that the request is forwarded to.
	attempt uint64
}

// isCurrent reports whether the replica has its shard's committed entries, except the very latest.
func (e *Engine) isCurrent(r *replica) bool {
	status := e.host.GetGroupStatus(r.shard)
	if status.Leader == 0 || r.appliedTerm.Load() != status.Term {
		return false
	}
	return r.leader != nil || r.servedTerm.Load() != status.Term || e.time.GetTimestamp().Sub(hlc.Timestamp(r.appliedTimestamp.Load())) < maxCurrentLag
}

// requestReceipts asks one node of each cell that has yet to answer.
func (e *Engine) requestReceipts(r *replica) {
	check := &r.receipts
	check.nextRequestAt, check.isComplete = e.now+receiptRequestInterval, true
	for index := range e.world.Cells {
		cell := &e.world.Cells[index]
		unanswered := slices.DeleteFunc(slices.Clone(cell.Shards), func(shard topology.ShardID) bool { return check.answeredShards[shard] })
		if len(unanswered) == 0 {
			continue
		}
		check.isComplete = false
		_, isPending := check.pendingAnswers[cell.Name]
		switch {
		case isPending || e.unreachable.Contains(cell.Region):
		case cell == e.cell:
			// The own cell's shards differ only after an override.
			answer := receiptAnswer{sources: cell.Shards}
			if r.leader != nil {
				answer.receipts = e.listReceipts(r.shard)
			}
			e.checkReceiptAnswer(r, cell.Name, answer)
		default:
			e.sendReceiptRequest(cell, receiptRequest{r.shard, unanswered[check.requestCount/2%len(unanswered)], e.self, uint64(check.requestCount)})
		}
	}
	check.requestCount++
}

func (e *Engine) sendReceiptRequest(cell *topology.Cell, request receiptRequest) {
	to := e.gateways[cell.Region]
	if to == nil {
		to = e.peers[cell.Nodes[(uint64(e.self)+request.attempt)%uint64(len(cell.Nodes))].ID]
	}
	if request.attempt%2 == 0 {
		to = e.getNextHop(request.source, true)
	}
	e.forwardReceiptRequest(to, request)
}

// forwardReceiptRequest does nothing if to is nil.
func (e *Engine) forwardReceiptRequest(to *peer, request receiptRequest) {
	if to != nil {
		to.live = e.beginRecord(to, recordReceiptRequest)
		for _, field := range [...]uint64{uint64(request.shard), uint64(request.source), uint64(request.origin), request.attempt} {
			to.live = binary.AppendUvarint(to.live, field)
		}
	}
}

// listReceipts returns the local replicas' receipts for shard that are not empty.
func (e *Engine) listReceipts(shard topology.ShardID) (receipts []outbox.Receipt) {
	for _, replica := range e.replicas {
		state := e.GetState(replica.shard)
		for lane := range outbox.LaneCount {
			receipt := outbox.NewReceipt(state.Outbox(), state.Inbox(), shard, lane)
			if !lane.IsStaging() && receipt.Applied.Sequence+receipt.Acknowledged > 0 {
				receipts = append(receipts, receipt)
			}
		}
	}
	return receipts
}

func appendReceipts(buffer []byte, shard topology.ShardID, receipts []outbox.Receipt) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(shard)), uint64(len(receipts)))
	for _, receipt := range receipts {
		buffer = receipt.Append(buffer)
	}
	return buffer
}

func (e *Engine) readReceipts(decoder *wire.Decoder) (shard topology.ShardID, receipts []outbox.Receipt) {
	shard = e.readShard(decoder)
	for range decoder.ReadCount() {
		receipts = append(receipts, outbox.ReadReceipt(decoder))
		e.checkShard(receipts[len(receipts)-1].Peer, decoder)
	}
	return shard, receipts
}

func (e *Engine) receiveReceiptRequest(from *peer, decoder *wire.Decoder) {
	request := receiptRequest{e.readShard(decoder), e.readShard(decoder), topology.NodeID(decoder.ReadUvarint()), decoder.ReadUvarint()}
	if decoder.Err() != nil {
		return
	}
	switch route := e.getRoute(request.source); {
	case route.replica != nil && e.isCurrent(route.replica):
		answer := receiptAnswer{receipts: e.listReceipts(request.shard)}
		for _, replica := range e.replicas {
			if e.isCurrent(replica) {
				answer.sources = append(answer.sources, replica.shard)
			}
		}
		e.sendReceipts(from, request.origin, request.shard, answer)
	case from.id != request.origin:
	case request.attempt%2 == 0 && e.peers[route.leader] != nil:
		e.forwardReceiptRequest(e.peers[route.leader], request)
	case len(route.candidates) > 0:
		e.forwardReceiptRequest(e.peers[route.candidates[request.attempt/2%uint64(len(route.candidates))]], request)
	}
}

func (e *Engine) sendReceipts(to *peer, origin topology.NodeID, shard topology.ShardID, answer receiptAnswer) {
	to.live = appendReceipts(binary.AppendUvarint(e.beginRecord(to, recordReceipts), uint64(origin)), shard, answer.receipts)
	to.live = binary.AppendUvarint(to.live, uint64(len(answer.sources)))
	for _, source := range answer.sources {
		to.live = binary.AppendUvarint(to.live, uint64(source))
	}
}

func (e *Engine) receiveReceipts(decoder *wire.Decoder) {
	origin := topology.NodeID(decoder.ReadUvarint())
	shard, receipts := e.readReceipts(decoder)
	answer := receiptAnswer{receipts: receipts}
	for range decoder.ReadCount() {
		answer.sources = append(answer.sources, e.readShard(decoder))
	}
	switch {
	case decoder.Err() != nil || len(answer.sources) == 0:
	case origin == e.self:
		e.acceptReceiptAnswer(shard, e.world.FindShardCell(answer.sources[0]), answer)
	case e.peers[origin] != nil:
		e.sendReceipts(e.peers[origin], origin, shard, answer)
	}
}

func (e *Engine) acceptReceiptAnswer(shard topology.ShardID, cell *topology.Cell, answer receiptAnswer) {
	r := e.getRoute(shard).replica
	if r == nil {
		return
	}
	// A later answer may come from a replica that knows less.
	if _, isPending := r.receipts.pendingAnswers[cell.Name]; !isPending {
		e.checkReceiptAnswer(r, cell.Name, answer)
		e.updateClearedRegions(r)
		e.hasRouteChange = true
	}
}
