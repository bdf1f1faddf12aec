package idempotency

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// pendingSet holds the keys that await another shard's decision.
type pendingSet struct {
	handles flat.Map[flat.Pair, flat.Handle]
	entries flat.Slab[pendingEntry]
	dirty   flat.DirtySet
	// removed has the keys whose records the next checkpoint deletes.
	removed []command.KeyID
}

type pendingEntry struct {
	key    command.KeyID
	record Record
	// isStored is false for most keys, which complete between two checkpoints.
	isStored bool
}

func toPair(key command.KeyID) flat.Pair { return flat.Pair{First: key.High, Second: key.Low} }

func (p *pendingSet) findRecord(key command.KeyID) *Record {
	if handle, found := p.handles.Get(toPair(key)); found {
		return &p.entries.Get(handle).record
	}
	return nil
}

func (p *pendingSet) insertEntry(entry pendingEntry) flat.Handle {
	handle, allocated := p.entries.Allocate()
	*allocated = entry
	p.handles.Set(toPair(entry.key), handle)
	return handle
}

func (p *pendingSet) insertRecord(key command.KeyID, record Record) {
	p.dirty.Mark(p.insertEntry(pendingEntry{key: key, record: record}))
}

// removeRecord removes key, after writing it to batch if the running checkpoint needs it.
func (p *pendingSet) removeRecord(key command.KeyID, batch *kv.Batch) (record Record, found bool) {
	handle, found := p.handles.Get(toPair(key))
	if !found {
		return Record{}, false
	}
	if p.dirty.Remove(handle) {
		p.writeEntry(handle, batch)
	}
	entry := *p.entries.Get(handle)
	if entry.isStored {
		p.removed = append(p.removed, key)
	}
	p.handles.Delete(toPair(key))
	p.entries.Free(handle)
	return entry.record, true
}

func (p *pendingSet) writeEntry(handle flat.Handle, batch *kv.Batch) {
	entry := p.entries.Get(handle)
	entry.isStored = true
	var value [maxRowSizeBytes]byte
	key := makeRecordKey(pendingPrefix, entry.key)
	batch.Set(key[:], appendRecord(value[:0], entry.key, entry.record.Origin, &entry.record.Result))
}
