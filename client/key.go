package client

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"
)

// NewKey returns a random UUIDv7 idempotency key dated now. Persist the key
// before sending a write if the write must survive a crash of the caller.
func NewKey() string {
	// The runtime's generator is ChaCha8 with a seed from the operating system.
	return formatKey(time.Now(), rand.Uint64(), rand.Uint64())
}

// DeriveKey returns the UUIDv7 idempotency key of a game event. The same
// eventTime (to the millisecond) and eventID give the same key in every
// process and in every Sunreach client, so replaying an event repeats nothing.
// An event that causes several writes for one player needs an eventID for each.
func DeriveKey(eventTime time.Time, eventID string) string {
	digest := sha256.Sum256([]byte(eventID))
	return formatKey(eventTime, binary.BigEndian.Uint64(digest[:8]), binary.BigEndian.Uint64(digest[8:16]))
}

// formatKey overwrites the timestamp, version and variant fields of the
// 128-bit value (high, low) as RFC 9562 specifies, and formats it.
func formatKey(keyTime time.Time, high, low uint64) string {
	var value [16]byte
	binary.BigEndian.PutUint64(value[:8], uint64(keyTime.UnixMilli())<<16|0x7000|high&0x0fff)
	binary.BigEndian.PutUint64(value[8:], 1<<63|low&(1<<62-1))
	text := [36]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	hex.Encode(text[0:8], value[0:4])
	hex.Encode(text[9:13], value[4:6])
	hex.Encode(text[14:18], value[6:8])
	hex.Encode(text[19:23], value[8:10])
	hex.Encode(text[24:], value[10:])
	return string(text[:])
}
