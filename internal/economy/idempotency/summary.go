package idempotency

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// StoreSummary sums the keys in one replica's store, for an audit. Replicas divide
// keys into pages differently, and delete expired ones at different times, so it
// sums rows and leaves out those that have expired. The zero value is empty.
type StoreSummary struct {
	watermarks watermarks
	// byStep is keyed by a generation's number divided by expiryStep, and byEpoch by an epoch's.
	byStep, byEpoch map[uint64]*rowSum
	opaque, pending rowSum
}

type rowSum struct {
	// countedRowCount has the rows that keyCounts covers.
	rowCount, countedRowCount, hash uint64
}

func (s *rowSum) addRow(key command.KeyID, value []byte) error {
	record, err := decodeRecord(value, key)
	if s.rowCount++; record.HasAccount {
		s.countedRowCount++
	}
	s.hash += mixHash(mixHash(xxhash.Sum64(value), key.High), key.Low)
	return err
}

func getOrCreateSum(sums *map[uint64]*rowSum, number uint64) *rowSum {
	if *sums == nil {
		*sums = map[uint64]*rowSum{}
	}
	sum := (*sums)[number]
	if sum == nil {
		sum = &rowSum{}
		(*sums)[number] = sum
	}
	return sum
}

// AddRecord adds a record of the store, and reports whether it belongs to this package.
func (s *StoreSummary) AddRecord(key, value []byte) (isKeyRecord bool, err error) {
	if bytes.Equal(key, watermarksKey) {
		return true, s.watermarks.decode(value)
	}
	if len(key) < len(keyPrefix{}) {
		return false, nil
	}
	switch prefix := keyPrefix(key); prefix {
	case generationPrefix, epochPrefix:
		return true, s.addPage(prefix, key, value)
	case individualPrefix, pendingPrefix:
		if len(key) != len(prefix)+fullKeySizeBytes {
			return true, wire.ErrMalformed
		}
		id, sum := command.KeyID{High: binary.BigEndian.Uint64(key[2:]), Low: binary.BigEndian.Uint64(key[10:])}, &s.opaque
		if prefix == pendingPrefix {
			sum = &s.pending
		} else if id.IsTimed() {
			sum = getOrCreateSum(&s.byStep, getGeneration(id)/expiryStep)
		}
		return true, sum.addRow(id, value)
	}
	return false, nil
}

func (s *StoreSummary) addPage(prefix keyPrefix, key, page []byte) error {
	id, err := parsePageKey(key)
	if err != nil {
		return err
	}
	var sum *rowSum
	keySizeBytes, impliedHigh := fullKeySizeBytes, uint64(0)
	if prefix == generationPrefix {
		sum, keySizeBytes, impliedHigh = getOrCreateSum(&s.byStep, id.setNumber/expiryStep), generationKeySizeBytes, id.setNumber<<generationShift
	} else {
		sum = getOrCreateSum(&s.byEpoch, id.setNumber)
	}
	for row := range iterateRows(page, keySizeBytes) {
		if row == nil {
			return wire.ErrMalformed
		}
		if err := sum.addRow(decodeRowKey(row[:keySizeBytes], impliedHigh), row[keySizeBytes+1:]); err != nil {
			return err
		}
	}
	return nil
}

// GetHash returns a hash of the retained keys and their results, equal on replicas that applied the same entries.
func (s *StoreSummary) GetHash() uint64 {
	hash := s.opaque.hash + mixHash(s.pending.hash, 1)
	for step, sum := range s.byStep {
		if step >= s.watermarks.firstRetained/expiryStep {
			hash += sum.hash
		}
	}
	for epoch, sum := range s.byEpoch {
		if epoch+1 >= s.watermarks.epoch {
			hash += mixHash(sum.hash, epoch)
		}
	}
	return hash
}

// GetKeyCount returns the number of stored keys, pending ones included.
func (s *StoreSummary) GetKeyCount() uint64 {
	keyCount := s.opaque.rowCount + s.pending.rowCount
	for _, sum := range s.byStep {
		keyCount += sum.rowCount
	}
	return keyCount
}

// GetPendingCount returns the number of stored pending keys.
func (s *StoreSummary) GetPendingCount() int { return int(s.pending.rowCount) }

// ListLosses describes the keys that the shard has counted and the store lacks.
func (s *StoreSummary) ListLosses() (losses []string) {
	storedCounts := map[uint64]uint64{opaqueBucket: s.opaque.countedRowCount}
	for step, sum := range s.byStep {
		storedCounts[step*expiryStep/bucketGenerationCount] += sum.countedRowCount
	}
	for _, expected := range s.watermarks.keyCounts {
		if storedCount := storedCounts[expected.bucket]; storedCount < expected.keyCount {
			subject := "opaque idempotency keys"
			if expected.bucket != opaqueBucket {
				start := hlc.Timestamp(expected.bucket*bucketGenerationCount<<generationTimeBits) * 1000
				subject = "idempotency keys dated in the 70 minutes from " + start.Time().UTC().Format("2006-01-02 15:04 UTC")
			}
			losses = append(losses, fmt.Sprintf("the store has %d of the %d %s", storedCount, expected.keyCount, subject))
		}
	}
	return losses
}
