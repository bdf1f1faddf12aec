// Package draw defines who wins a drop's draw, for the shards and for the client that verifies it.
package draw

import "crypto/sha256"

// SeedSizeBytes is the size of a seed.
const SeedSizeBytes = 32

// Ticket orders the entries of a draw, compared as bytes. The lowest ones win,
// and get the drop's serials in that order.
type Ticket = [sha256.Size]byte

// HashSeed returns what a drop publishes while its seed is secret.
func HashSeed(seed []byte) [sha256.Size]byte { return sha256.Sum256(seed) }

// ComputeTicket returns the ticket of a player, such as "europe:42".
func ComputeTicket(seed []byte, player string) Ticket {
	var buffer [2 * sha256.BlockSize]byte
	return sha256.Sum256(append(append(buffer[:0], seed...), player...))
}
