package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Latest is a timestamp after every entry.
const Latest hlc.Timestamp = math.MaxInt64

// positionFormat sorts as positions do.
const positionFormat = "%019d.%020d"

// Position identifies a state of a shard: the index of its last entry, and the latest timestamp. A shard
// that has lost entries gives their indexes to others, but not their timestamps.
type Position struct {
	Timestamp hlc.Timestamp
	Index     uint64
}

func (p Position) String() string { return fmt.Sprintf(positionFormat, p.Timestamp, p.Index) }

// parsePosition reads the start of name, and reports whether that is a Position.
func parsePosition(name string) (parsed Position, isValid bool) {
	_, err := fmt.Sscanf(name, positionFormat, &parsed.Timestamp, &parsed.Index)
	return parsed, err == nil
}

// segment has the entries after previous, through last.
type segment struct{ previous, last Position }

func (s segment) formatName() string { return s.last.String() + "-" + s.previous.String() }

func parseSegment(name string) (parsed segment, isValid bool) {
	_, err := fmt.Sscanf(name, positionFormat+"-"+positionFormat, &parsed.last.Timestamp, &parsed.last.Index, &parsed.previous.Timestamp, &parsed.previous.Index)
	return parsed, err == nil
}

// continues reports whether the segment has the entry after position.
func (s segment) continues(position Position) bool {
	return s.previous.Index <= position.Index && position.Index < s.last.Index &&
		s.previous.Timestamp <= position.Timestamp && position.Timestamp < s.last.Timestamp
}

// Chain is a checkpoint of a shard, and the segments that continue it without a gap.
type Chain struct {
	Shard      topology.ShardID
	Checkpoint Position
	// End is the position after the last segment.
	End Position
	// StoredThrough is the latest timestamp of any checkpoint or segment of the shard, also after a gap.
	StoredThrough hlc.Timestamp
	segments      []segment
}

// HasEntryBy reports whether the shard has certainly applied an entry by limit, with which the chain was found. c may be nil.
func (c *Chain) HasEntryBy(limit hlc.Timestamp) bool {
	return c != nil && (c.Checkpoint.Timestamp != 0 || len(c.segments) > 0 && c.segments[0].last.Timestamp <= limit)
}

// hasObjectBy reports whether the name of an object proves that shard has applied an entry by limit, even if no chain reaches that entry.
func (a *Archive) hasObjectBy(ctx context.Context, shard topology.ShardID, limit hlc.Timestamp) (bool, error) {
	for _, directory := range [...]string{checkpointDirectory, chunkDirectory, logDirectory} {
		names, err := a.store.List(ctx, a.getShardPath(shard, directory), "")
		if err != nil {
			return false, err
		}
		for _, name := range names {
			position, isValid := parsePosition(name)
			if stored, isSegment := parseSegment(name); isSegment && stored.previous.Timestamp != 0 {
				position = stored.previous
			}
			if isValid && position.Timestamp != 0 && position.Timestamp <= limit {
				return true, nil
			}
		}
	}
	return false, nil
}

// listCheckpoints returns a shard's checkpoints in ascending order, without those of a life that a restore had ended by then.
func (a *Archive) listCheckpoints(ctx context.Context, shard topology.ShardID) (positions []Position, err error) {
	names, err := a.store.List(ctx, a.getShardPath(shard, checkpointDirectory), "")
	for _, name := range names {
		if position, isValid := parsePosition(name); isValid && (len(positions) == 0 || replicastore.GetLife(position.Index) >= replicastore.GetLife(positions[len(positions)-1].Index)) {
			positions = append(positions, position)
		}
	}
	return positions, err
}

// listSegments returns a shard's segments whose names are above startAfter, in ascending order.
func (a *Archive) listSegments(ctx context.Context, shard topology.ShardID, startAfter string) (segments []segment, err error) {
	names, err := a.store.List(ctx, a.getShardPath(shard, logDirectory), startAfter)
	for _, name := range names {
		if parsed, isValid := parseSegment(name); isValid {
			segments = append(segments, parsed)
		}
	}
	return segments, err
}

// countThrough returns the number of checkpoints whose timestamp is at most limit.
func countThrough(checkpoints []Position, limit hlc.Timestamp) int {
	if count := slices.IndexFunc(checkpoints, func(position Position) bool { return position.Timestamp > limit }); count >= 0 {
		return count
	}
	return len(checkpoints)
}

// FindChain returns the chain from the shard's last checkpoint at or before limit, up to the segment that reaches limit or to
// the first gap. It avoids unreadable manifests, and the objects that are known to be unreadable. It returns nil without a checkpoint.
func (a *Archive) FindChain(ctx context.Context, shard topology.ShardID, limit hlc.Timestamp) (*Chain, error) {
	checkpoints, err := a.listCheckpoints(ctx, shard)
	if err != nil {
		return nil, err
	}
	return a.selectChain(ctx, shard, checkpoints, limit, nil)
}

// findCompleteChain is FindChain for Latest, but also avoids a checkpoint that lacks a chunk.
func (a *Archive) findCompleteChain(ctx context.Context, shard topology.ShardID) (*Chain, error) {
	checkpoints, err := a.listCheckpoints(ctx, shard)
	if err != nil {
		return nil, err
	}
	chunks, err := a.listChunks(ctx, shard)
	if err != nil {
		return nil, err
	}
	return a.selectChain(ctx, shard, checkpoints, Latest, &chunks)
}

// selectChain passes chunks to checkCheckpoint.
func (a *Archive) selectChain(ctx context.Context, shard topology.ShardID, checkpoints []Position, limit hlc.Timestamp, chunks *chunkNames) (*Chain, error) {
	candidates := checkpoints[:countThrough(checkpoints, limit)]
	for _, checkpoint := range slices.Backward(candidates) {
		life := replicastore.GetLife(checkpoint.Index)
		if life != replicastore.GetLife(candidates[len(candidates)-1].Index) {
			break
		}
		if err := a.checkCheckpoint(ctx, shard, checkpoint, chunks); errors.Is(err, ErrUnreadable) {
			continue
		} else if err != nil {
			return nil, err
		}
		segments, err := a.listSegments(ctx, shard, checkpoint.String())
		if err != nil {
			return nil, err
		}
		chain := a.buildChain(shard, checkpoint, segments, limit)
		chain.StoredThrough = max(checkpoints[len(checkpoints)-1].Timestamp, findLastTimestamp(segments, life))
		return chain, nil
	}
	return nil, nil
}

// findLastTimestamp returns the end of the last of segments that is of life or a later one, or zero.
func findLastTimestamp(segments []segment, life uint64) hlc.Timestamp {
	for _, stored := range slices.Backward(segments) {
		if replicastore.GetLife(stored.last.Index) >= life {
			return stored.last.Timestamp
		}
	}
	return 0
}

// buildChain continues checkpoint with those of segments, which are in ascending order, that are not known to be unreadable.
func (a *Archive) buildChain(shard topology.ShardID, checkpoint Position, segments []segment, limit hlc.Timestamp) *Chain {
	chain := &Chain{Shard: shard, Checkpoint: checkpoint, End: checkpoint}
	for _, next := range segments {
		if next.continues(chain.End) && a.damage.getError(a.getShardPath(shard, logDirectory, next.formatName())) == nil {
			chain.segments, chain.End = append(chain.segments, next), next.last
		}
		if chain.End.Timestamp >= limit {
			break
		}
	}
	return chain
}

// ListLastVoters returns the nodes of the shard's voters as of the last segment that a leader has uploaded, or none without one.
func (a *Archive) ListLastVoters(ctx context.Context, shard topology.ShardID) ([]topology.NodeID, error) {
	chain, err := a.FindChain(ctx, shard, Latest)
	if err != nil || chain == nil {
		return nil, err
	}
	for _, stored := range slices.Backward(chain.segments) {
		content, err := a.getObject(ctx, a.getShardPath(shard, logDirectory, stored.formatName()))
		if err != nil {
			return nil, err
		}
		decoder := wire.NewDecoder(content)
		if configuration := replicastore.ReadConfiguration(&decoder); configuration.Position != unknownConfiguration.Position {
			return replicastore.ListNodes(configuration.Voters, configuration.Outgoing), decoder.Err()
		}
	}
	return nil, nil
}
