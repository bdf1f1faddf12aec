package repair

import (
	"bytes"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// responseChunkCount is the size of a single Response, in units of Config.ChunkBytes.
	responseChunkCount = 4
	// maxTransferChunkCount ends a transfer, so that the requester's other shards get their turn.
	maxTransferChunkCount = 256
	// confirmationBytes is charged for an empty range, so that the confirmations of many shards do not use up the budget.
	confirmationBytes = 48
	// salvageCopyRetryDelay follows a request that the salvage copies could not answer.
	salvageCopyRetryDelay = 2 * time.Second
)

type queuedRequest struct {
	Request
	from  topology.NodeID
	shard topology.ShardID
}

// ReceiveRequest handles a peer's Request, which replaces its previous one for the same purpose.
func (n *Node) ReceiveRequest(from topology.NodeID, shard topology.ShardID, request *Request) {
	received := queuedRequest{*request, from, shard}
	if request.Mode == ModeTransfer {
		n.config.Transfers.StartSender(catchup.Transfer{
			Key: catchup.Key{Peer: from, Shard: shard, Kind: catchup.KindHistory}, Source: &historySource{n, received}, Encoding: catchup.CurrentEncoding{},
		}).ReadNextChunk()
		return
	}
	n.queuedRequests = append(slices.DeleteFunc(n.queuedRequests, func(other queuedRequest) bool {
		return other.shard == shard && other.from == from && other.Mode.isPartial() == request.Mode.isPartial()
	}), received)
	n.serveRequests()
}

// serveRequests answers as many as the tick's budget allows.
func (n *Node) serveRequests() {
	for len(n.queuedRequests) > 0 && n.config.Transfers.HasBudget() {
		request := n.queuedRequests[0]
		n.queuedRequests = slices.Delete(n.queuedRequests, 0, 1)
		limitBytes := responseChunkCount * n.config.ChunkBytes
		if request.Mode == ModeVerification {
			limitBytes = salvageStepChunkCount * n.config.ChunkBytes
		} else if bytes.Equal(request.Keys.Upper, confirmationKeys.Upper) {
			limitBytes = confirmationBytes
		}
		if n.readResponse(request, limitBytes, func(response *Response) {
			n.config.Environment.SendBulk(request.from, request.shard, len(response.Records), response)
		}) {
			n.config.Transfers.ChargeBudget(limitBytes)
		}
	}
}

// historySource reads each chunk from the then current checkpoint, so a long transfer keeps no deleted file on the disk.
type historySource struct {
	node *Node
	// request has the keys that remain.
	request queuedRequest
}

// Read implements catchup.Source.
func (s *historySource) Read(chunk *catchup.Chunk, done func(error)) {
	s.node.readResponse(s.request, s.node.config.ChunkBytes, func(response *Response) {
		chunk.Payload, chunk.DataBytes = response.AppendTo(nil), len(response.Records)
		chunk.IsLast = response.isRefusal() || bytes.Equal(response.Keys.Upper, s.request.Keys.Upper) || chunk.Sequence+1 == maxTransferChunkCount
		s.request.Keys.Lower = response.Keys.Upper
		done(nil)
	})
}

// Close implements catchup.Source.
func (*historySource) Close() {}

// readResponse calls done with about limitBytes of records or a refusal, and reports whether that takes a read.
func (n *Node) readResponse(request queuedRequest, limitBytes int, done func(*Response)) bool {
	response, replica, minIndex := &Response{Mode: request.Mode}, n.findReplica(request.shard), request.MinIndex
	if request.Mode == ModeSalvaged {
		replica = n.findSalvagingReplica(request.shard)
	}
	isRefused := replica == nil || replica.group.GetState().isEmpty()
	if isRefused && replica != nil && request.Mode == ModeSalvaged {
		replica.readDiscardedResponse(request, limitBytes, done)
		return true
	}
	if !isRefused && replica.copy != nil {
		isRefused = !request.Mode.isPartial() && replica.copy.missing.Ranges.Contains(request.Keys.Lower)
		if isRefused && request.Mode != ModeVerification && replica.copy.readSalvagedResponse(request, limitBytes, done) {
			return true
		}
		minIndex = max(minIndex, replica.copy.missing.SourceIndex)
	}
	// An earlier checkpoint has a part of the records. A replica that awaits a snapshot gets no later one until a peer is complete.
	if isRefused || !replica.group.EnsureCheckpoint(minIndex) && !request.Mode.isPartial() {
		done(response)
		return false
	}
	prefix := replica.group.GetState().Prefix
	_, generation := replicastore.ParsePrefix(prefix)
	response.Source = n.config.Incarnation + uint64(generation)<<1
	n.config.Environment.RunTask(executor.QueueBulk, func() error {
		// If the generation has been deleted, the response stays a refusal.
		return replicastore.ReadCheckpoint(n.config.Store, prefix, func(checkpoint kv.Reader, metadata replicastore.Metadata) error {
			return response.readRecords(n.config.History, checkpoint, metadata.Applied.Index, &request.Request, limitBytes)
		})
	}, func() { done(response) })
	return true
}

// readRecords runs off the event loop.
func (r *Response) readRecords(layout replicastore.HistoryLayout, checkpoint kv.Reader, checkpointIndex uint64, request *Request, limitBytes int) error {
	missing, err := replicastore.LoadMissingHistory(checkpoint)
	keys, hasKeys := request.Keys, true
	if missing != nil && !r.Mode.isPartial() {
		keys, hasKeys = missing.TrimToStored(layout, keys, checkpointIndex)
	}
	if err != nil || !hasKeys {
		return err
	}
	if r.Index = checkpointIndex; missing != nil {
		r.Index = max(r.Index, missing.SourceIndex)
	}
	r.Records = make(replicastore.Records, 0, limitBytes+limitBytes/8)
	if err = r.readDifferences(checkpoint, keys, request, limitBytes); r.Mode == ModeVerification {
		r.Records = nil
	}
	return err
}

// readSalvagedResponse reports whether it will call done. A discarded replica's checkpoint
// is too old for its replacement, which has a later snapshot, but may be new enough for a peer.
func (c *historyCopy) readSalvagedResponse(request queuedRequest, limitBytes int, done func(*Response)) bool {
	node := c.replica.node
	if len(c.config.SalvageCopies) == 0 || node.getTime() < c.nextCopyReadAt[request.from] {
		return false
	}
	step := c.replica.newSalvageStep(request.Keys, limitBytes)
	step.isDiscardedOnly, c.nextCopyReadAt[request.from] = true, node.getTime()+maxSalvageDelay
	var response *Response
	c.config.Environment.RunTask(executor.QueueBulk, func() error {
		response = step.readResponse(request.MinIndex)
		return nil
	}, func() {
		if c.nextCopyReadAt[request.from], response.Mode = 0, request.Mode; response.isRefusal() {
			c.nextCopyReadAt[request.from] = node.getTime() + salvageCopyRetryDelay
		}
		done(response)
	})
	return true
}
