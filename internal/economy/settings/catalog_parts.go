package settings

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// A large patch travels in parts, so that no entry, log write or link has more than a few of them
// at a time. Parts take the routes of a whole patch, and a shard applies the patch with the last one.
const (
	partInterval                       = 20 * time.Millisecond
	minPartSizeBytes, maxPartSizeBytes = 2 << 10, 16 << 10
	// stepSizeBytes bounds the sum of one part's copies for all shards.
	stepSizeBytes = 1 << 20
)

// catalogParts is the patch of the catalog's next revision, while it travels.
type catalogParts struct {
	// received has the parts that this shard has applied.
	received []byte
	// The catalog shard has the whole patch, the hold of its command, and the time of the next part.
	outgoing []byte
	holdID   uint64
	sendAt   hlc.Timestamp
	timer    flat.Handle
	// isDirty means that the fields have changed since the last checkpoint began.
	isDirty bool
}

func (r *Registers) getPartSizeBytes() int {
	return min(max(stepSizeBytes/len(r.Layout.ListShards()), minPartSizeBytes), maxPartSizeBytes)
}

// broadcastPatch completes request once every shard has applied patch.
func (r *Registers) broadcastPatch(request *command.Command, operator *holdings.Player, patch []byte) command.Result {
	if len(patch) <= r.getPartSizeBytes() || r.Superseded.OmitsCatalogParts {
		return r.Holds.Broadcast(request, operator, 0, "", append([]byte{byte(message.SettingCatalogPatch)}, patch...))
	}
	r.parts.outgoing, r.parts.holdID = patch, r.Holds.PrepareBroadcast(request, operator, 0, "")
	r.scheduleNextPart()
	return command.NewResult(command.CodePending)
}

func (r *Registers) scheduleNextPart() {
	r.parts.sendAt, r.parts.isDirty = r.Clock.Now.Add(partInterval), true
	r.startPartTimer()
}

func (r *Registers) startPartTimer() {
	r.parts.timer = r.Timers.Add(flat.Timer{Deadline: r.parts.sendAt, Kind: apply.TimerCatalogPart})
}

// GetStartedCatalogRevision returns the catalog's revision, or the next one if some of its parts have been applied.
func (r *Registers) GetStartedCatalogRevision() uint64 {
	if r.parts.received != nil {
		return r.Catalog.GetRevision() + 1
	}
	return r.Catalog.GetRevision()
}

// EndDelay follows a step back of the cell's time, which would otherwise delay the next part by its length.
func (r *Registers) EndDelay() {
	if r.parts.outgoing != nil {
		r.Timers.Remove(r.parts.timer)
		r.scheduleNextPart()
	}
}

// sendNextPart handles apply.TimerCatalogPart. This shard applies its own copy before the next timer.
func (r *Registers) sendNextPart(uint64) {
	r.Timers.Remove(r.parts.timer)
	offset := len(r.parts.received)
	end := min(offset+r.getPartSizeBytes(), len(r.parts.outgoing))
	isLast := end == len(r.parts.outgoing)
	setting := binary.AppendUvarint([]byte{byte(message.SettingCatalogPart)}, r.Catalog.GetRevision()+1)
	setting = append(wire.AppendBool(binary.AppendUvarint(setting, uint64(offset)), isLast), r.parts.outgoing[offset:end]...)
	if isLast {
		r.Holds.SendBroadcast(r.parts.holdID, setting)
		return
	}
	for _, shard := range r.Layout.ListShards() {
		r.Messages.SendNotice(shard, &message.Notice{Kind: message.KindSetting, Payload: setting})
	}
	r.scheduleNextPart()
}

// applyCatalogPart gets each part from several channels, each of which has them all in order.
func (r *Registers) applyCatalogPart(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	revision, offset, isLast := decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBool()
	expectedRevision, expectedOffset := r.Catalog.GetRevision()+1, uint64(len(r.parts.received))
	switch {
	case decoder.Err() != nil:
		return decoder.Err()
	case revision < expectedRevision || revision == expectedRevision && offset < expectedOffset:
		return nil
	case revision != expectedRevision || offset != expectedOffset:
		return fmt.Errorf("catalog part has revision=%d offset=%d, expected revision=%d offset=%d", revision, offset, expectedRevision, expectedOffset)
	}
	Relay(r.Services, GetCatalogShard(r.Layout), message.SettingCatalogPart, setting)
	if r.parts.received, r.parts.isDirty = append(r.parts.received, decoder.ReadFixed(decoder.Len())...), true; !isLast {
		return nil
	}
	patch := r.parts.received
	r.parts = catalogParts{isDirty: true}
	return r.installPatch(patch)
}

// appendRecord appends nothing if no patch is travelling.
func (p *catalogParts) appendRecord(buffer []byte) []byte {
	if p.received == nil && p.outgoing == nil {
		return buffer
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, p.holdID), uint64(p.sendAt))
	return wire.AppendBytes(wire.AppendBytes(buffer, p.received), p.outgoing)
}

func (r *Registers) loadParts(decoder *wire.Decoder) {
	r.parts.holdID, r.parts.sendAt = decoder.ReadUvarint(), hlc.Timestamp(decoder.ReadUvarint())
	r.parts.received, r.parts.outgoing = append([]byte(nil), decoder.ReadBytes()...), append([]byte(nil), decoder.ReadBytes()...)
	if r.parts.outgoing != nil {
		r.startPartTimer()
	}
}
