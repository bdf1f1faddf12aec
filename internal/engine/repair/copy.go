package repair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// maxWriteCount is the number of a replica's unfinished writes at which it requests no more.
	maxWriteCount = 2
	// refusalDelay separates a refusal from the request to the next member.
	refusalDelay = 50 * time.Millisecond
)

// historyCopy copies the missing history of one generation from the replica's peers, in key order.
type historyCopy struct {
	replica *Replica
	config  *Config
	prefix  []byte
	missing replicastore.MissingHistory
	// peer is the member to ask, and source that of the last response of this run.
	peer   topology.NodeID
	source uint64
	// isAwaiting is set from a request until its answer or dueAt.
	// isRepeated means that the request follows one that has timed out.
	isAwaiting, isRepeated bool
	requestedAt, dueAt     time.Duration
	// receiver is the transfer in progress, or nil. It has begun, or stored a chunk, at progressedAt.
	receiver     *catchup.Receiver
	progressedAt time.Duration
	writeCount   int
	isFinishing  bool
	// isSuspended is set by SuspendCopy, and isDigesting while a task prepares the next request.
	isSuspended, isDigesting bool
	// digestSeed is not zero, and differs from that of each earlier copy, which may have had records that this one lacks.
	digestSeed uint64

	// salvageAt is zero until a member refuses a request, and again after each stored response.
	salvageAt, salvageDelay time.Duration
	salvage                 *salvage
	// hasSalvageFailed is set once a salvage has left history missing, until a peer supplies some.
	hasSalvageFailed bool
	// nextCopyReadAt has, for each peer, the earliest time at which its request may read the salvage copies.
	nextCopyReadAt map[topology.NodeID]time.Duration
}

// SetMissingHistory takes what the group's current generation lacks, or nil. It ends the repair of the previous one.
func (r *Replica) SetMissingHistory(missing *replicastore.MissingHistory) {
	previous := r.copy
	if r.copy = nil; missing != nil {
		r.node.copyCount++
		r.copy = &historyCopy{
			replica: r, config: &r.node.config, prefix: r.group.GetState().Prefix, missing: *missing, nextCopyReadAt: map[topology.NodeID]time.Duration{},
			digestSeed: r.node.config.Incarnation + r.node.copyCount<<1,
		}
	}
	if previous != nil && previous.receiver != nil {
		previous.receiver.Abort()
	}
}

// SuspendCopy makes a replica that lacks history store none until the next SetMissingHistory.
func (r *Replica) SuspendCopy() { r.copy.isSuspended = true }

// SubtractDeletions takes the replica's next checkpoint, and returns what to store
// with it. A peer that lags would otherwise bring pruned records back.
func (r *Replica) SubtractDeletions(checkpoint *kv.Batch) *kv.Batch {
	if r.copy == nil || len(r.copy.missing.Ranges) == 0 {
		return &kv.Batch{}
	}
	missing := &r.copy.missing
	for mutation := range checkpoint.All() {
		if mutation.Kind == kv.MutationDeleteRange {
			missing.Ranges = missing.Ranges.Subtract(kv.Range{Lower: slices.Clone(mutation.Key), Upper: slices.Clone(mutation.Value)})
		}
	}
	return missing.ToBatch()
}

func (c *historyCopy) tick() {
	now := c.replica.node.getTime()
	// Another peer may continue at once, so a silent one does not get the whole timeout of a transfer.
	if timer := &c.replica.node.timer; c.receiver != nil && c.writeCount == 0 && now >= c.progressedAt+timer.GetDelay() {
		timer.RecordTimeout()
		c.selectNextPeer()
		c.receiver.Abort()
	}
	switch {
	case c.isSuspended:
	case len(c.missing.Ranges) == 0:
		c.finish()
	case c.salvage != nil:
		c.salvage.advance()
	case c.salvageAt != 0 && now >= c.salvageAt:
		c.salvage = &salvage{copy: c}
		c.salvage.begin()
	}
}

func (c *historyCopy) listPeers() []topology.NodeID {
	members := c.replica.group.GetState().Metadata.Configuration.ListMembers()
	return slices.DeleteFunc(replicastore.ListNodes(members), func(node topology.NodeID) bool { return node == c.config.Node })
}

// selectNextPeer starts at a different member for each shard.
func (c *historyCopy) selectNextPeer() {
	peers := c.listPeers()
	if len(peers) == 0 {
		return
	}
	index := slices.Index(peers, c.peer)
	if index < 0 {
		index = c.replica.shard.Index()
	}
	c.peer = peers[(index+1)%len(peers)]
}

func (c *historyCopy) sendRequest() {
	node := c.replica.node
	if c.isRepeated = c.isAwaiting; c.isRepeated {
		node.timer.RecordTimeout()
	}
	if c.isAwaiting || c.peer == 0 {
		c.selectNextPeer()
	}
	request := &Request{Mode: node.copyMode, MinIndex: c.missing.Index, Keys: c.missing.Ranges[0]}
	send := func() {
		if c.isDigesting = false; c.peer != 0 && c.replica.copy == c && c.missing.StartsAt(request.Keys.Lower) {
			c.isAwaiting, c.requestedAt, c.dueAt = true, node.getTime(), node.getTime()+node.timer.GetDelay()
			c.config.Environment.Send(c.peer, c.replica.shard, request)
		}
	}
	if c.isDigesting = c.missing.HasEarlierRecords && request.Mode == ModeTransfer; !c.isDigesting {
		send()
		return
	}
	reader := &replicastore.Reader{Source: c.config.Store, Prefix: c.prefix}
	c.config.Environment.RunTask(executor.QueueBulk, func() error { return request.addDigests(c.config.History, reader, c.digestSeed) }, send)
}

// acceptResponse reports whether response has the next missing records. It may answer an earlier request than the last.
func (c *historyCopy) acceptResponse(from topology.NodeID, response *Response) bool {
	node := c.replica.node
	now := node.getTime()
	if c.isSuspended || response.DigestSeed != 0 && response.DigestSeed != c.digestSeed {
		return false
	}
	if response.isRefusal() && from == c.peer && c.isAwaiting {
		if c.salvageAt == 0 {
			c.salvageDelay = min(max(2*c.salvageDelay, minSalvageDelay), maxSalvageDelay)
			c.salvageAt = now + c.salvageDelay
		}
		c.selectNextPeer()
		c.isAwaiting, c.dueAt = false, now+refusalDelay
	}
	if response.isRefusal() || response.Index < c.missing.Index || !c.missing.StartsAt(response.Keys.Lower) {
		return false
	}
	if c.isAwaiting && !c.isRepeated {
		node.timer.RecordAnswer(now - c.requestedAt)
	}
	c.peer, c.isAwaiting, c.dueAt, c.hasSalvageFailed = from, false, now, c.hasSalvageFailed && from == 0
	if response.Source != c.source {
		c.source, c.missing = response.Source, c.missing.RestartUnits(c.config.History)
	}
	return c.missing.StartsAt(response.Keys.Lower)
}

// storeResponse also cancels a salvage.
func (c *historyCopy) storeResponse(response *Response, done func()) {
	previous := c.missing.Ranges
	c.missing.Ranges, c.missing.SourceIndex = previous.Subtract(response.Keys), max(c.missing.SourceIndex, response.Index)
	c.salvage, c.salvageAt, c.salvageDelay = nil, 0, 0
	c.writeCount++
	batch := c.missing.ToBatch()
	if unit := c.config.History.GetUnitPrefix(response.Keys.Lower); bytes.Equal(unit, response.Keys.Lower) {
		batch.DeleteRange(unit, kv.GetPrefixEnd(unit))
	}
	c.config.Environment.RunTask(executor.QueueStore, func() error {
		deletionError := deleteMergedRecords(c.config, c.prefix, response, previous, batch)
		return c.writeBatch(batch, errors.Join(deletionError, response.Records.Visit(func(key, value []byte) {
			if previous.Contains(key) {
				batch.SetShared(key, value)
			}
		})))
	}, func() {
		c.writeCount--
		c.config.Environment.RecordStoreWrite()
		done()
	})
}

// writeBatch stores batch unless building it has failed with buildError. It runs off the event loop.
func (c *historyCopy) writeBatch(batch *kv.Batch, buildError error) error {
	if buildError != nil {
		return fmt.Errorf("history of shard=%s: %w", c.replica.shard, buildError)
	}
	return c.config.Store.Write(c.prefix, batch)
}

// finish declares the history complete once that is durable.
func (c *historyCopy) finish() {
	if c.isFinishing || !c.replica.group.EnsureCheckpoint(c.missing.SourceIndex) {
		return
	}
	c.isFinishing, c.salvage = true, nil
	batch, environment := &kv.Batch{}, c.config.Environment
	batch.Delete(replicastore.MissingHistoryKey)
	environment.RunTask(executor.QueueStore, func() error { return c.config.Store.Write(c.prefix, batch) }, func() {
		environment.RunTask(executor.QueueBulk, c.config.Store.Flush, func() {
			if c.replica.copy == c {
				c.replica.SetMissingHistory(nil)
				c.replica.logger.Info("copied the missing history")
			}
		})
	})
}

// historySink stores one transfer of catchup.KindHistory.
type historySink struct {
	copy *historyCopy
	from topology.NodeID
}

// OpenSink returns the sink of a transfer of catchup.KindHistory, or nil if the replica needs none or has one.
func (n *Node) OpenSink(key catchup.Key, receiver *catchup.Receiver) catchup.Sink {
	replica := n.findReplica(key.Shard)
	if replica == nil || replica.copy == nil || replica.copy.receiver != nil {
		return nil
	}
	replica.copy.receiver, replica.copy.progressedAt = receiver, n.getTime()
	return historySink{replica.copy, key.Peer}
}

// CanStore implements catchup.Sink.
func (historySink) CanStore() bool { return true }

// Store implements catchup.Sink.
func (s historySink) Store(chunk *catchup.Chunk, done func(error)) {
	decoder := wire.NewDecoder(chunk.Payload)
	response := ReadResponse(&decoder, ModeTransfer)
	if decoder.Err() != nil || s.copy.replica.node.isCopyingDeferred() || !s.copy.acceptResponse(s.from, response) {
		done(cmp.Or(decoder.Err(), catchup.ErrRejected))
		return
	}
	node := s.copy.replica.node
	if chunk.Sequence > 0 {
		node.timer.RecordAnswer(node.getTime() - s.copy.progressedAt)
	}
	s.copy.storeResponse(response, func() {
		s.copy.progressedAt = node.getTime()
		done(nil)
	})
}

// Close implements catchup.Sink.
func (s historySink) Close(error) {
	s.copy.receiver = nil
	s.copy.replica.node.requestHistory()
}
