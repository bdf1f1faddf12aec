package outbox

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	minPageSizeBytes = 256
	maxPageSizeBytes = 4096
)

// channelID identifies a channel by its other shard and its lane.
type channelID uint32

func newChannelID(peer topology.ShardID, lane Lane) channelID {
	return channelID(peer)<<8 | channelID(lane)
}

func (id channelID) getPeer() topology.ShardID { return topology.ShardID(id >> 8) }

func (id channelID) getLane() Lane { return Lane(id) }

// channel is the sending end of a channel.
type channel struct {
	id                 channelID
	acknowledged, last uint64
	// acknowledgedChecksum is that of the Position at acknowledged.
	acknowledgedChecksum uint64
	// pages hold exactly the messages in (acknowledged, last]. Their bytes are
	// never overwritten, so batches and checkpoints alias them.
	pages []Batch
	// sizeBytes is the size of the data of pages.
	sizeBytes int
	// spare is the unused capacity that follows the last message.
	spare         []byte
	pageSizeBytes int
	// storedPageEnds has the last sequence number of each page in the store.
	storedPageEnds []uint64
	isChanged      bool
	isDirty        bool
}

func (c *channel) appendMessage(source topology.ShardID, message []byte) {
	c.last++
	isContiguous := len(c.pages) > 0
	if requiredBytes := len(message) + binary.MaxVarintLen32; cap(c.spare) < requiredBytes {
		c.pageSizeBytes = min(max(2*c.pageSizeBytes, minPageSizeBytes), maxPageSizeBytes)
		c.spare = make([]byte, 0, max(c.pageSizeBytes, requiredBytes))
		isContiguous = false
	}
	if !isContiguous {
		c.pages = append(c.pages, Batch{
			Source: source, Destination: c.id.getPeer(), Lane: c.id.getLane(), FirstSequence: c.last, Data: c.spare,
		})
	}
	page := &c.pages[len(c.pages)-1]
	c.sizeBytes -= len(page.Data)
	page.Data = wire.AppendBytes(page.Data, message)
	c.sizeBytes += len(page.Data)
	page.Count++
	c.spare = page.Data[len(page.Data):]
}

// discardThrough drops the messages up to sequence, which is in (acknowledged, last].
func (c *channel) discardThrough(sequence uint64) {
	c.acknowledged, c.acknowledgedChecksum = sequence, c.seek(Position{}, sequence).Checksum
	if sequence == c.last && len(c.pages) == 1 {
		c.pages, c.sizeBytes = c.pages[:0], 0
		return
	}
	pageIndex := c.findPage(sequence + 1)
	for _, page := range c.pages[:min(pageIndex+1, len(c.pages))] {
		c.sizeBytes -= len(page.Data)
	}
	clear(c.pages[:pageIndex])
	c.pages = c.pages[pageIndex:]
	if len(c.pages) > 0 {
		c.pages[0] = skipBefore(c.pages[0], sequence+1)
		c.sizeBytes += len(c.pages[0].Data)
	}
}

// findPage returns the index of the first page that ends at or after sequence.
func (c *channel) findPage(sequence uint64) int {
	pageIndex, _ := slices.BinarySearchFunc(c.pages, sequence, func(page Batch, sequence uint64) int {
		return cmp.Compare(page.GetLastSequence(), sequence)
	})
	return pageIndex
}

// skipBefore returns the messages of batch from sequence on.
func skipBefore(batch Batch, sequence uint64) Batch {
	if sequence > batch.FirstSequence {
		_, batch = batch.Split(int(min(sequence-batch.FirstSequence, uint64(batch.Count))))
	}
	return batch
}

// truncateBatch returns the leading messages of batch that fit in maxBytes,
// and at least minCount of them.
func truncateBatch(batch Batch, maxBytes, minCount int) Batch {
	if len(batch.Data) <= maxBytes {
		return batch
	}
	decoder := wire.NewDecoder(batch.Data[:max(maxBytes, 0)])
	count := 0
	for decoder.ReadBytes(); decoder.Err() == nil; decoder.ReadBytes() {
		count++
	}
	batch, _ = batch.Split(max(count, minCount))
	return batch
}

// readMessages implements Outbox.Read for a firstSequence in (acknowledged, last].
func (c *channel) readMessages(firstSequence uint64, maxBytes int) Batch {
	pageIndex := c.findPage(firstSequence)
	batch := truncateBatch(skipBefore(c.pages[pageIndex], firstSequence), maxBytes, 1)
	// Clipping makes the first append copy, instead of overwriting the page.
	batch.Data = slices.Clip(batch.Data)
	for _, page := range c.pages[pageIndex+1:] {
		if page.FirstSequence != batch.GetLastSequence()+1 {
			break
		}
		page = truncateBatch(page, maxBytes-len(batch.Data), 0)
		batch.Data = append(batch.Data, page.Data...)
		batch.Count += page.Count
	}
	return batch
}
