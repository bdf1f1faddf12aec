package command

import (
	"bytes"
	"cmp"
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
	if len(request.Debits) < 2 && len(request.Credits) < 2 {
		return request.Fingerprint
	}
	f.debits, f.credits = normalizeAmounts(f.debits, request.Debits), normalizeAmounts(f.credits, request.Credits)
	canonical := *request
	canonical.Debits, canonical.Credits = f.debits, f.credits
	f.encoded = canonical.appendPayload(f.encoded[:0])
	return xxhash.Sum64(f.encoded)
}

func compareAmounts(left, right Amount) int {
	return cmp.Or(cmp.Compare(left.Asset, right.Asset), cmp.Compare(left.Serial, right.Serial), bytes.Compare(left.Attributes, right.Attributes))
}

// normalizeAmounts overwrites buffer with the canonical form of amounts.
func normalizeAmounts(buffer, amounts []Amount) []Amount {
	sorted := append(buffer[:0], amounts...)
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
