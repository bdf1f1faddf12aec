package idempotency

import (
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// PrepareLookup returns nil if Check can answer for key without evidence.
// Otherwise it returns a function that produces the evidence, and that may run
// on any goroutine. Its reader must have every checkpoint that had finished
// when PrepareLookup was called.
func (t *Table) PrepareLookup(key command.KeyID) func(kv.Reader) (evidence []byte, err error) {
	if t.isInGeneration(key) {
		return nil
	}
	if _, status := t.Check(key, nil); status != StatusNeedsLookup {
		return nil
	}
	var prefix []byte
	if t.isExpired(key) {
		key, prefix = key.GetPermanentID(), []byte{permanentEvidenceTag}
	}
	epoch, readValue := t.epoch, t.prepareRead(key)
	return func(reader kv.Reader) ([]byte, error) {
		value, err := readValue(reader)
		if err != nil {
			return nil, err
		}
		return append(binary.AppendUvarint(prefix, epoch), value...), nil
	}
}

// Find answers a read of the status of key. If that needs the store, it returns
// StatusNeedsLookup and a function, like that of PrepareLookup, that gives the answer.
func (t *Table) Find(key command.KeyID) (Record, Status, func(kv.Reader) (Record, Status, error)) {
	if record, status := t.Check(key, nil); status != StatusNeedsLookup {
		return record, status, nil
	}
	isExpired := t.isExpired(key)
	if isExpired {
		key = key.GetPermanentID()
	}
	readValue := t.prepareRead(key)
	return Record{}, StatusNeedsLookup, func(reader kv.Reader) (Record, Status, error) {
		value, err := readValue(reader)
		if err != nil {
			return Record{}, StatusNeedsLookup, err
		}
		record, status := interpretValue(value, key)
		if isExpired {
			record, status = expireIfNew(record, status)
		}
		return record, status, nil
	}
}

// prepareRead returns a function that reads the encoded record of an evicted
// key, or nil if there is none. Such a record is either in the store or in a
// set that awaits its checkpoint.
func (t *Table) prepareRead(key command.KeyID) func(kv.Reader) ([]byte, error) {
	for _, sets := range [...][]*keySet{t.unstored, t.storing} {
		for _, set := range sets {
			if set.isGeneration() && set.number != getGeneration(key) {
				continue
			}
			if value := set.findValue(key); value != nil {
				return func(kv.Reader) ([]byte, error) { return value, nil }
			}
		}
	}
	return func(reader kv.Reader) ([]byte, error) {
		value, err := readStoredValue(reader, key)
		if err == nil && value != nil {
			_, err = decodeRecord(value, key)
		}
		if err != nil {
			return nil, fmt.Errorf("read idempotency key %016x%016x: %w", key.High, key.Low, err)
		}
		return value, nil
	}
}
