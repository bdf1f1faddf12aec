package history

import (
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

const cursorFormatVersion = 1

// cursor has the sequence number of the next unread entry of each shard. It has
// no element for a shard whose position is not yet known; see also startTimeFlag.
type cursor map[topology.ShardID]uint64

// formatCursor includes the world's epoch, because a restore undoes entries that the cursor has passed.
func formatCursor(positions cursor, world *topology.World) string {
	data := binary.LittleEndian.AppendUint64([]byte{cursorFormatVersion}, uint64(world.Epoch))
	for _, shard := range slices.Sorted(maps.Keys(positions)) {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(shard)), positions[shard])
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

// parseCursor parses the request field of the given name, which may be empty.
func parseCursor(field, text string, world *topology.World) (cursor, error) {
	positions := cursor{}
	if text == "" {
		return positions, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	decoder := wire.NewDecoder(data)
	if err != nil || decoder.ReadUint8() != cursorFormatVersion {
		decoder.Fail()
	}
	if epoch := int64(decoder.ReadUint64()); decoder.Err() == nil && epoch != world.Epoch {
		return nil, protocol.NewErrorf(command.CodeCursorExpired, "%s=%.64q is from another world, or from before a restore", field, text)
	}
	for decoder.Len() > 0 {
		shard, sequence := decoder.ReadUvarint(), decoder.ReadUvarint()
		if shard > math.MaxUint16 || !world.Regions.HasShard(topology.ShardID(shard)) || sequence == 0 {
			decoder.Fail()
		}
		positions[topology.ShardID(shard)] = sequence
	}
	if decoder.Err() != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "%s=%.64q is not one that this API returned", field, text)
	}
	return positions, nil
}
