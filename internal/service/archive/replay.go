package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// A replay takes a checkpoint, which releases the history in its memory, after replayCheckpointBytes of log or of unwritten state.
const replayCheckpointBytes = 64 << 20

// encodeSegment takes consecutive entries, and a membership that holds from its own position through the last of them or later.
func encodeSegment(configuration replicastore.Configuration, entries []*raftpb.Entry) []byte {
	const entryOverheadBytes = 16
	buffer := make([]byte, 0, replicastore.SumDataBytes(entries)+(len(entries)+16)*entryOverheadBytes)
	return replicastore.AppendEntries(configuration.AppendTo(buffer), entries)
}

// Replay rebuilds a shard from a chain.
type Replay struct {
	Chain *Chain
	// Limit is the latest timestamp of an entry to apply.
	Limit hlc.Timestamp
	// SufficientIndex, if not zero, ends the replay with the first segment that reaches it.
	SufficientIndex uint64
	// SealedRanges, if not nil, are the only sealed history of the checkpoint that is needed.
	SealedRanges kv.Ranges
	// KeepsNewHistory keeps what the entries add to the other ranges.
	KeepsNewHistory bool
	// BeforeEntry, if not nil, gets the state before each entry, with that entry's timestamp.
	BeforeEntry func(state *economy.State, timestamp hlc.Timestamp)
	// Store gets the records, under Prefix, where it must have none.
	Store  storage.Store
	Prefix []byte

	state  *economy.State
	output economy.Output
	// metadata describes state.
	metadata      replicastore.Metadata
	unstoredBytes int
	// skipped has the chunks that Store lacks, and the history that has been pruned since.
	skipped manifest
	// rebuiltChunks names the unreadable chunks of Chain's checkpoint whose records Store has.
	rebuiltChunks []string
}

// Run writes the chain's checkpoint, applies the entries up to Limit, and returns the position of the last one.
func (r *Replay) Run(ctx context.Context, source *Archive) (replicastore.Metadata, error) {
	shard := r.Chain.Shard
	err := r.applyReadableChain(ctx, source)
	if errors.Is(err, errSufficient) {
		return r.metadata, r.writeCheckpoint()
	}
	if err == nil && r.state.GetTimestamp() == 0 {
		err = fmt.Errorf("shard %s has no entry%s", r.state.GetLayout().FormatShard(shard), describeLimit(r.Limit))
	}
	if err != nil {
		return replicastore.Metadata{}, err
	}
	return r.metadata, r.writeCheckpoint()
}

// applyChain loads the chain's checkpoint, unless the replay has a state, and applies its segments.
func (r *Replay) applyChain(ctx context.Context, source *Archive, chain *Chain) error {
	if r.state == nil {
		if err := r.loadCheckpoint(ctx, source, chain.Checkpoint); err != nil {
			return err
		}
	}
	var names []string
	for _, part := range chain.segments {
		if part.previous.Timestamp < r.Limit {
			names = append(names, source.getShardPath(chain.Shard, logDirectory, part.formatName()))
		}
	}
	return source.visitObjects(ctx, names, func(index int, content []byte) error {
		if applied := r.metadata.Applied.Index; r.SufficientIndex != 0 && applied >= max(r.SufficientIndex, r.metadata.Configuration.Position.Index) {
			return errSufficient
		}
		return r.applySegment(chain.segments[index], content)
	})
}

func (r *Replay) loadCheckpoint(ctx context.Context, source *Archive, checkpoint Position) error {
	shard := r.Chain.Shard
	loaded, err := source.loadManifest(ctx, shard, checkpoint)
	if err != nil {
		return err
	}
	var names []string
	for _, part := range loaded.chunks {
		if checkpoint == r.Chain.Checkpoint && slices.Contains(r.rebuiltChunks, part.name) {
			continue
		}
		if !part.isSealed || r.SealedRanges == nil || slices.ContainsFunc(r.SealedRanges, part.keys.Overlaps) {
			names = append(names, source.getShardPath(shard, chunkDirectory, part.name))
		} else {
			r.skipped.chunks = append(r.skipped.chunks, part)
		}
	}
	err = source.visitObjects(ctx, names, func(_ int, content []byte) error {
		batch := &kv.Batch{}
		if err := replicastore.Records(content).Visit(batch.SetShared); err != nil {
			return err
		}
		return r.Store.Write(r.Prefix, batch)
	})
	if r.metadata, r.skipped.pruned = loaded.metadata, loaded.pruned; err == nil {
		err = r.deleteRanges(loaded.pruned)
	}
	if err == nil {
		r.state, err = economy.Load(shard, &replicastore.Reader{Source: r.Store, Prefix: r.Prefix})
	}
	return err
}

var (
	errOtherLog   = errors.New("the segment belongs to a log that the shard had before or after it lost entries; choose another time")
	errSufficient = errors.New("the replay has reached its sufficient index")
)

func (r *Replay) applySegment(part segment, content []byte) error {
	decoder := wire.NewDecoder(content)
	configuration := replicastore.ReadConfiguration(&decoder)
	entries := replicastore.ReadEntries(&decoder, part.previous.Index+1)
	if decoder.Err() != nil || uint64(len(entries)) != part.last.Index-part.previous.Index {
		return wire.ErrMalformed
	}
	appliedCount, timestamp := r.metadata.Applied.Index-part.previous.Index, part.previous.Timestamp
	for _, entry := range entries[:appliedCount] {
		timestamp = max(timestamp, economy.GetEntryTimestamp(replicastore.GetCommandData(entry)))
	}
	if timestamp != r.state.GetTimestamp() {
		return errOtherLog
	}
	for _, entry := range entries[appliedCount:] {
		data := replicastore.GetCommandData(entry)
		if next := economy.GetEntryTimestamp(data); next > r.Limit {
			return nil
		} else if r.BeforeEntry != nil {
			r.BeforeEntry(r.state, next)
		}
		r.state.Apply(entry.GetIndex(), data, &r.output)
		// A standby's segment has no membership, but the previous one holds until an entry changes it.
		if r.metadata.Applied = replicastore.GetPosition(entry); configuration.Position != unknownConfiguration.Position || entry.GetType() != raftpb.EntryNormal {
			r.metadata.Configuration = configuration
		}
		if r.state.GetUnwrittenBytes() >= replayCheckpointBytes {
			if err := r.writeCheckpoint(); err != nil {
				return err
			}
		}
	}
	if r.unstoredBytes += len(content); r.unstoredBytes < replayCheckpointBytes {
		return nil
	}
	return r.writeCheckpoint()
}

func (r *Replay) writeCheckpoint() error {
	r.unstoredBytes = 0
	batch := r.state.TakeCheckpoint()
	for mutation := range batch.All() {
		if mutation.Kind == kv.MutationDeleteRange && mutation.Key[0] == kv.SpaceHistory {
			r.skipped.pruned = r.skipped.pruned.Add(kv.Range{Lower: slices.Clone(mutation.Key), Upper: slices.Clone(mutation.Value)})
		}
	}
	if err := r.Store.Write(r.Prefix, batch); err != nil || r.SealedRanges == nil || r.KeepsNewHistory {
		return err
	}
	sealed, err := historyLayout.ListSealedRanges(&replicastore.Reader{Source: r.Store, Prefix: r.Prefix})
	if err != nil {
		return err
	}
	return r.deleteRanges(sealed.Subtract(r.SealedRanges...))
}

func (r *Replay) deleteRanges(ranges kv.Ranges) error {
	batch := &kv.Batch{}
	for _, keys := range ranges {
		batch.DeleteRange(keys.Lower, keys.Upper)
	}
	return r.Store.Write(r.Prefix, batch)
}

// GetState returns the result of Run.
func (r *Replay) GetState() *economy.State { return r.state }
