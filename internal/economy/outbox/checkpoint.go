package outbox

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// The second byte of a state key selects the record type.
const (
	// recordChannel maps a channel ID to its acknowledged and last sequence numbers.
	recordChannel = 'O'
	// recordPage maps a channel ID and a last sequence number to a Batch.
	recordPage = 'P'
	// recordHighWaterMark maps a channel ID to the inbox's high-water mark.
	recordHighWaterMark = 'I'

	pagesPerCheckpointStep = 64
)

func makeChannelKey(recordType byte, id channelID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 14), kv.SpaceState, recordType), uint32(id))
}

func makePageKey(id channelID, lastSequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeChannelKey(recordPage, id), lastSequence)
}

// scanChannelRecords decodes each record of one type in channel order.
func scanChannelRecords(reader kv.Reader, recordType byte, decode func(channelID, *wire.Decoder)) error {
	return kv.ScanPrefix(reader, []byte{kv.SpaceState, recordType}, func(suffix, value []byte) error {
		if len(suffix) < 4 || Lane(suffix[3]) >= LaneCount {
			return wire.ErrMalformed
		}
		decoder := wire.NewDecoder(value)
		decode(channelID(binary.BigEndian.Uint32(suffix)), &decoder)
		if decoder.Len() != 0 {
			decoder.Fail()
		}
		return decoder.Err()
	})
}

// GetUnwrittenBytes returns an upper bound of the size of the next checkpoint's messages.
func (o *Outbox) GetUnwrittenBytes() int { return o.appendedBytes }

// BeginCheckpoint starts writing the changes since the previous checkpoint to
// batch. Messages that were acknowledged in between are never written.
func (o *Outbox) BeginCheckpoint(batch *kv.Batch) {
	o.checkpoint, o.appendedBytes = batch, 0
	for _, source := range o.dirty {
		source.isDirty = false
		value := binary.AppendUvarint(binary.AppendUvarint(nil, source.acknowledged), source.last)
		batch.Set(makeChannelKey(recordChannel, source.id), wire.AppendOptional(value, checksumTag, source.acknowledgedChecksum))
		for len(source.storedPageEnds) > 0 && source.storedPageEnds[0] <= source.acknowledged {
			batch.Delete(makePageKey(source.id, source.storedPageEnds[0]))
			source.storedPageEnds = source.storedPageEnds[1:]
		}
		firstUnstored := source.acknowledged + 1
		if count := len(source.storedPageEnds); count > 0 {
			firstUnstored = source.storedPageEnds[count-1] + 1
		}
		for _, page := range source.pages[source.findPage(firstUnstored):] {
			o.unwrittenPages = append(o.unwrittenPages, skipBefore(page, firstUnstored))
			source.storedPageEnds = append(source.storedPageEnds, page.GetLastSequence())
		}
	}
	o.dirty = o.dirty[:0]
}

// ContinueCheckpoint does a bounded amount of work, and reports whether the
// batch has the whole state as of BeginCheckpoint.
func (o *Outbox) ContinueCheckpoint() (isComplete bool) {
	count := min(len(o.unwrittenPages), pagesPerCheckpointStep)
	var value []byte
	for _, page := range o.unwrittenPages[:count] {
		value = page.Append(value[:0])
		o.checkpoint.Set(makePageKey(newChannelID(page.Destination, page.Lane), page.GetLastSequence()), value)
	}
	o.unwrittenPages = o.unwrittenPages[count:]
	if len(o.unwrittenPages) > 0 {
		return false
	}
	o.checkpoint, o.unwrittenPages = nil, nil
	return true
}

// Load reads the outbox of source from its checkpoints. An empty reader gives
// an empty outbox.
func Load(source topology.ShardID, reader kv.Reader) (*Outbox, error) {
	loaded := New(source)
	err := scanChannelRecords(reader, recordChannel, func(id channelID, decoder *wire.Decoder) {
		target := loaded.getOrCreateChannel(id)
		target.acknowledged, target.last = decoder.ReadUvarint(), decoder.ReadUvarint()
		target.acknowledgedChecksum = decoder.ReadOptional(checksumTag)
		loaded.messageCounts[id.getPeer().Region()] += int(target.last - target.acknowledged)
		if id.getLane().isTransferStaging() && target.last > target.acknowledged {
			loaded.stagedRegions = loaded.stagedRegions.With(id.getPeer().Region())
		}
	})
	if err != nil {
		return nil, fmt.Errorf("load outbox channels: %w", err)
	}
	err = scanChannelRecords(reader, recordPage, func(id channelID, decoder *wire.Decoder) {
		var page Batch
		page.Decode(decoder)
		target := loaded.getOrCreateChannel(id)
		page = skipBefore(page, target.acknowledged+1)
		page.Data = bytes.Clone(page.Data)
		target.pages = append(target.pages, page)
		target.sizeBytes += len(page.Data)
		target.storedPageEnds = append(target.storedPageEnds, page.GetLastSequence())
	})
	if err != nil {
		return nil, fmt.Errorf("load outbox pages: %w", err)
	}
	for _, target := range loaded.channels {
		if !target.hasAllMessages() {
			return nil, fmt.Errorf("load outbox: the pages for destination=%s lane=%s do not cover (%d, %d]",
				target.id.getPeer(), target.id.getLane(), target.acknowledged, target.last)
		}
	}
	return loaded, nil
}

func (c *channel) hasAllMessages() bool {
	sequence := c.acknowledged
	for _, page := range c.pages {
		if page.FirstSequence != sequence+1 {
			return false
		}
		sequence = page.GetLastSequence()
	}
	return sequence == c.last
}
