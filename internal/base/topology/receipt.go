package topology

import (
	"crypto/sha256"
	"encoding/binary"
)

// ReceiptKey identifies a store's receipt. It is part of the stored format.
type ReceiptKey [16]byte

// NewReceiptKey returns the leading bytes of the SHA-256 of a receipt's ID.
func NewReceiptKey(receiptID string) ReceiptKey {
	digest := sha256.Sum256([]byte(receiptID))
	return ReceiptKey(digest[:])
}

// GetReceiptShard returns the one shard that decides a receipt. It never changes: a second owner would redeem the receipt again.
func (m ShardMap) GetReceiptShard(key ReceiptKey) ShardID {
	return m.getHashedShard(binary.BigEndian.Uint64(key[:]))
}
