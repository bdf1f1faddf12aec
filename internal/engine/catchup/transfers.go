// Package catchup transfers a replica's state to another node, with one windowed protocol.
//
// A Sender reads chunks from a Source: a snapshot, the log archive, or history, whose source is
// in package repair. The receiver passes them in order to a Sink, and acknowledges those that are
// stored. Frames may be lost, duplicated or reordered. Everything runs on the event loop.
package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const (
	// windowChunkCount is the number of chunks that may be unacknowledged. Bytes
	// beyond what the path carries would queue in the network, ahead of live traffic.
	windowChunkCount = 4
	// Timeout is the silence after which either side ends a transfer.
	Timeout = 5 * time.Second
	// budgetBytesPerTick limits what one node reads for all transfers: 80 MiB/s at a tick of 50 ms.
	budgetBytesPerTick = 4 << 20
)

var (
	// ErrNotReady from a Source means that the next tick should read again.
	ErrNotReady = errors.New("the source is not ready")
	// ErrRejected means that the data does not continue the receiver's state, so a repetition would fail too.
	ErrRejected = errors.New("the receiver cannot use the data")
	// ErrAborted means that one side has ended the transfer for another reason.
	ErrAborted = errors.New("the transfer was aborted")
	// ErrTimeout means that the other side has been silent for Timeout.
	ErrTimeout = errors.New("the transfer has timed out")
)

// Message is the body of a message about one shard.
type Message interface {
	AppendTo(buffer []byte) []byte
}

// Environment is the node that a transfer runs on.
type Environment interface {
	GetTime() time.Duration
	// RunTask runs work off the event loop and then done on it. An error from work stops the node.
	RunTask(queue executor.Queue, work func() error, done func())
	// Send queues message for the current cycle's frame.
	Send(to topology.NodeID, shard topology.ShardID, message Message)
	// SendBulk sends a message with dataBytes of stored data at once, in a frame that delays no other.
	SendBulk(to topology.NodeID, shard topology.ShardID, dataBytes int, message Message)
}

// Config holds the dependencies of Transfers.
type Config struct {
	Environment Environment
	Store       storage.Store
	History     replicastore.HistoryLayout
	// ChunkBytes is the size at which a source ends a chunk.
	ChunkBytes int
}

// Key names the transfers of which only the latest continues, in each direction.
type Key struct {
	Peer  topology.NodeID
	Shard topology.ShardID
	Kind  Kind
}

// Transfers runs a node's transfers in both directions.
type Transfers struct {
	config  Config
	senders []*Sender
	// receivers has the latest one of each Key, also after its end, so that a late chunk starts no other.
	receivers []*Receiver

	lastTransferID                 uint64
	budgetBytes, openSnapshotCount int
}

// NewTransfers returns a node's Transfers.
func NewTransfers(config Config) *Transfers { return &Transfers{config: config} }

// Tick renews the budget, fires the timeouts, and resumes the transfers that were waiting.
func (t *Transfers) Tick() {
	t.budgetBytes = budgetBytesPerTick
	t.senders = slices.DeleteFunc(t.senders, (*Sender).releaseSource)
	for _, sender := range t.senders {
		sender.tick()
	}
	for _, receiver := range t.receivers {
		receiver.tick()
	}
}

// HasBudget reports whether the node may read more for its peers in this tick.
func (t *Transfers) HasBudget() bool { return t.budgetBytes > 0 }

// ChargeBudget counts what the node reads for its peers.
func (t *Transfers) ChargeBudget(sizeBytes int) { t.budgetBytes -= sizeBytes }

// ForgetPeer ends the transfers with node's earlier run, because the next one numbers its transfers anew.
// One that has arrived whole continues.
func (t *Transfers) ForgetPeer(node topology.NodeID) {
	for _, sender := range t.senders {
		if sender.key.Peer == node {
			sender.end(ErrAborted)
		}
	}
	for _, receiver := range t.receivers {
		if receiver.key.Peer == node {
			if receiver.isForgotten = true; !receiver.hasLastChunk {
				receiver.end(ErrAborted)
			}
		}
	}
	t.receivers = slices.DeleteFunc(t.receivers, func(receiver *Receiver) bool { return receiver.isForgotten })
}

// Close releases what the sources hold. The event loop and the executor must have stopped.
func (t *Transfers) Close() {
	for _, sender := range t.senders {
		sender.source.Close()
	}
}
