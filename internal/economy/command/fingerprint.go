package command

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Fingerprinter hashes the meaning of commands. The zero value is ready to use.
type Fingerprinter struct {
	debits, credits []Amount
	encoded         []byte
}

// ComputeCanonical returns the Fingerprint that request would have with its
// amounts sorted, and those of one asset summed.
func (f *Fingerprinter) ComputeCanonical(request *Command) uint64 {
	if hasAscendingAssets(request.Debits) && hasAscendingAssets(request.Credits) {
		return request.Fingerprint
	}
	return xxhash.Sum64(f.encodeCanonical(request))
}

// hasAscendingAssets implies that amounts are in their canonical form.
func hasAscendingAssets(amounts []Amount) bool {
	for index := 1; index < len(amounts); index++ {
		if amounts[index-1].Asset >= amounts[index].Asset {
			return false
		}
	}
	return true
}

// Digest is a hash of a command's meaning that, unlike a Fingerprint, a caller cannot forge.
type Digest [DigestSizeBytes]byte

// DigestSizeBytes is the size of a Digest.
const DigestSizeBytes = 16

// ComputeDigest returns the leading bytes of the SHA-256 of what ComputeCanonical hashes.
func (f *Fingerprinter) ComputeDigest(request *Command) Digest {
	sum := sha256.Sum256(f.encodeCanonical(request))
	return Digest(sum[:])
}

func (f *Fingerprinter) encodeCanonical(request *Command) []byte {
	f.debits, f.credits = normalizeAmounts(f.debits, request.Debits), normalizeAmounts(f.credits, request.Credits)
	return f.encodeWithAmounts(request)
}

// encodeWithAmounts returns the payload of request with f.debits and f.credits as its amounts.
func (f *Fingerprinter) encodeWithAmounts(request *Command) []byte {
	f.encoded = request.appendPayload(f.encoded[:0], f.debits, f.credits)
	return f.encoded
}

// maxPermutedAmountCount bounds MatchesAnyOrder to 720 permutations. It is a rule of format.Version3.
const maxPermutedAmountCount = 6

// MatchesAnyOrder reports whether request has fingerprint with its amounts, as they are or summed by
// asset, in some order. format.Version1 recorded the fingerprint of the order that it was given.
func (f *Fingerprinter) MatchesAnyOrder(request *Command, fingerprint uint64) bool {
	hasFingerprint := func() bool { return xxhash.Sum64(f.encodeWithAmounts(request)) == fingerprint }
	hasMatchingOrder := func() bool {
		return len(f.debits)+len(f.credits) <= maxPermutedAmountCount &&
			findPermutation(f.debits, func() bool { return findPermutation(f.credits, hasFingerprint) })
	}
	if f.debits, f.credits = append(f.debits[:0], request.Debits...), append(f.credits[:0], request.Credits...); hasMatchingOrder() {
		return true
	}
	f.debits, f.credits = normalizeAmounts(f.debits, request.Debits), normalizeAmounts(f.credits, request.Credits)
	return hasMatchingOrder()
}

// findPermutation reorders amounts in place until isMatch returns true, and reports whether it has.
func findPermutation(amounts []Amount, isMatch func() bool) bool {
	if len(amounts) < 2 {
		return isMatch()
	}
	for index := range amounts {
		if amounts[0], amounts[index] = amounts[index], amounts[0]; findPermutation(amounts[1:], isMatch) {
			return true
		}
		amounts[0], amounts[index] = amounts[index], amounts[0]
	}
	return false
}

func compareAmounts(left, right Amount) int {
	return cmp.Or(cmp.Compare(left.Asset, right.Asset), cmp.Compare(left.Serial, right.Serial), bytes.Compare(left.Attributes, right.Attributes))
}

// normalizeAmounts overwrites buffer with the canonical form of amounts.
func normalizeAmounts(buffer, amounts []Amount) []Amount {
	if len(amounts) == 2 && amounts[0].Asset > amounts[1].Asset { // An item and a currency, as in most loot.
		return append(buffer[:0], amounts[1], amounts[0])
	}
	sorted := append(buffer[:0], amounts...)
	if hasAscendingAssets(sorted) {
		return sorted
	}
	slices.SortFunc(sorted, func(left, right Amount) int {
		return cmp.Or(compareAmounts(left, right), cmp.Compare(left.Quantity, right.Quantity))
	})
	merged := sorted[:0]
	for _, amount := range sorted {
		last := len(merged) - 1
		if last >= 0 && compareAmounts(merged[last], amount) == 0 && amount.Quantity <= math.MaxInt64-merged[last].Quantity {
			merged[last].Quantity += amount.Quantity
		} else {
			merged = append(merged, amount)
		}
	}
	return merged
}

// The masks of MixPruningConfirmation.
const (
	confirmedPruningMask   = 4
	unconfirmedPruningMask = 8
)

// MatchesEitherConfirmation reports whether the command is a catalog update from a node of format.Version1,
// which omits IsPruningConfirmed, and MixPruningConfirmation could give it fingerprint.
func (c *Command) MatchesEitherConfirmation(fingerprint uint64) bool {
	mask := c.Fingerprint ^ fingerprint
	return c.Operation == OperationUpdateCatalog && len(c.OperatorRequest) == 0 && (mask == confirmedPruningMask || mask == unconfirmedPruningMask)
}

// MixPruningConfirmation makes IsPruningConfirmed part of the Fingerprint of a catalog update, as format.Version3
// records it. Both values change the fingerprint, so the original one still matches only an earlier version's record.
func (c *Command) MixPruningConfirmation() {
	switch {
	case c.Operation != OperationUpdateCatalog:
	case c.IsPruningConfirmed:
		c.Fingerprint ^= confirmedPruningMask
	default:
		c.Fingerprint ^= unconfirmedPruningMask
	}
}
