// Package draw defines who wins a drop's draw, for the shards and for the client that verifies it.
package draw

import (
	"crypto/sha256"
	"slices"
)

// SeedSizeBytes is the size of a secret, of entropy and of a seed.
const SeedSizeBytes = 32

// Ticket orders the entries of a draw, compared as bytes. The lowest ones win,
// and get the drop's serials in that order.
type Ticket = [sha256.Size]byte

// HashSecret returns what a draw publishes until it is decided.
func HashSecret(secret []byte) [sha256.Size]byte { return sha256.Sum256(secret) }

// ComputeTicket returns the ticket of a player, such as "europe:42".
func ComputeTicket(seed []byte, player string) Ticket {
	var buffer [2 * sha256.BlockSize]byte
	return sha256.Sum256(append(append(buffer[:0], seed...), player...))
}

// ComputeSeed returns the seed of a draw: secret is from its creation, and entropy from after the close of its entries.
func ComputeSeed(secret, entropy []byte) [SeedSizeBytes]byte {
	return sha256.Sum256(slices.Concat(secret, entropy))
}
