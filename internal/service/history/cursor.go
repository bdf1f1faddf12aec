package history

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A cursor is a format byte, the world's epoch, the player starts if the format has them, and pairs of
// a shard and a number. A shard's last pair is its position, and an earlier one is its markEnds element.
// Released nodes keep only the last pair, so they resume every cursor of formatPositions.
const (
	formatPositions    = 1
	formatPlayerStarts = 2
)

const usualStartSizeBytes = 10

// shardPositions has the sequence number of the next unread entry of each shard. It has
// no element for a shard whose position is not yet known; see also startTimeFlag and totalsFlag.
type shardPositions map[topology.ShardID]uint64

// cursor is the whole progress of a stream or a paged query.
type cursor struct {
	positions shardPositions
	// markEnds has, for a shard that did not answer when the stream first opened, the
	// end of its ledger in its first answer, or unknownMarkEnd. Earlier entries may precede the start.
	markEnds shardPositions
	// playerStarts has the accounts with an after_versions element, until the stream has caught up with their shard.
	playerStarts map[topology.ShardID]map[uint64]playerStart
	// sortedStarts, unless nil, caches the shards of playerStarts in the order of their accounts. A stream formats its cursor for each batch.
	sortedStarts map[topology.ShardID][]accountStart
}

type accountStart struct {
	account uint64
	playerStart
}

func compareAccount(start accountStart, account uint64) int {
	return cmp.Compare(start.account, account)
}

func (c *cursor) getSortedStarts(shard topology.ShardID) []accountStart {
	sorted, starts := c.sortedStarts[shard], c.playerStarts[shard]
	if len(sorted) != len(starts) {
		sorted = make([]accountStart, 0, len(starts))
		for _, account := range slices.Sorted(maps.Keys(starts)) {
			sorted = append(sorted, accountStart{account, starts[account]})
		}
		if c.sortedStarts != nil {
			c.sortedStarts[shard] = sorted
		}
	}
	return sorted
}

func (c *cursor) setPlayerStart(shard topology.ShardID, account uint64, start playerStart) {
	if c.playerStarts[shard] == nil {
		c.playerStarts[shard] = map[uint64]playerStart{}
	}
	c.playerStarts[shard][account] = start
	if index, isFound := slices.BinarySearchFunc(c.sortedStarts[shard], account, compareAccount); isFound {
		c.sortedStarts[shard][index].playerStart = start
	}
}

// formatCursor includes the world's epoch, because a restore undoes entries that the cursor has passed.
func formatCursor(progress cursor, world *topology.World) string {
	var starts []byte
	startCount := 0
	for _, shard := range slices.Sorted(maps.Keys(progress.playerStarts)) {
		sorted := progress.getSortedStarts(shard)
		starts = slices.Grow(starts, usualStartSizeBytes*len(sorted))
		for _, start := range sorted {
			starts, startCount = appendIntegers(starts, uint64(shard), start.account, start.afterVersion, start.firstSequence), startCount+1
		}
	}
	data := binary.LittleEndian.AppendUint64([]byte{formatPositions}, uint64(world.Epoch))
	if startCount > 0 {
		data[0] = formatPlayerStarts
		data = append(appendIntegers(data, uint64(startCount)), starts...)
	}
	for _, shard := range slices.Sorted(maps.Keys(progress.positions)) {
		if markEnd := progress.markEnds[shard]; markEnd != 0 {
			data = appendIntegers(data, uint64(shard), markEnd)
		}
		data = appendIntegers(data, uint64(shard), progress.positions[shard])
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

func appendIntegers(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

// parseCursor parses the request field of the given name, which may be empty.
func parseCursor(field, text string, world *topology.World) (cursor, error) {
	parsed := cursor{positions: shardPositions{}, markEnds: shardPositions{}, playerStarts: map[topology.ShardID]map[uint64]playerStart{}}
	if text == "" {
		return parsed, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	decoder := wire.NewDecoder(data)
	cursorFormat := decoder.ReadUint8()
	if err != nil || cursorFormat != formatPositions && cursorFormat != formatPlayerStarts {
		decoder.Fail()
	}
	if epoch := int64(decoder.ReadUint64()); decoder.Err() == nil && epoch != world.Epoch {
		return cursor{}, protocol.NewErrorf(command.CodeCursorExpired, "%s=%.64q is from another world, or from before a restore", field, text)
	}
	var cause error
	readShard := func() topology.ShardID {
		shard := decoder.ReadUvarint()
		if shard > math.MaxUint16 || !world.Regions.HasShard(topology.ShardID(shard)) {
			decoder.Fail()
			cause = topology.ErrUnknownRegion
		}
		return topology.ShardID(shard)
	}
	if cursorFormat == formatPlayerStarts {
		for range decoder.ReadCount() {
			shard, account := readShard(), decoder.ReadUvarint()
			parsed.setPlayerStart(shard, account, playerStart{afterVersion: decoder.ReadUvarint(), firstSequence: decoder.ReadUvarint()})
		}
	}
	for decoder.Len() > 0 {
		shard, sequence := readShard(), decoder.ReadUvarint()
		if sequence == 0 {
			decoder.Fail()
		}
		if markEnd := parsed.positions[shard]; markEnd != 0 {
			parsed.markEnds[shard] = markEnd
		}
		parsed.positions[shard] = sequence
	}
	if decoder.Err() != nil {
		return cursor{}, protocol.NewErrorf(command.CodeInvalidArgument, "%s=%.64q is not one that this API returned", field, text).WithCause(cause)
	}
	return parsed, nil
}
