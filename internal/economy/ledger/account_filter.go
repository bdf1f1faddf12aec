package ledger

import "math/bits"

// AccountFilter is a Bloom filter that sets three bits of one word per account. It has at least one word.
// With 8 accounts per word, it contains about 4% of the other accounts too, and with 4 under 1%.
type AccountFilter []uint64

func (f AccountFilter) locateAccount(account uint64) (word *uint64, mask uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(account^multiplier, multiplier)
	hash := (high ^ low) * multiplier
	index, remainder := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(remainder>>58) | 1<<(remainder>>52&63) | 1<<(remainder>>46&63)
}

// AddAccount makes MayContain true for account.
func (f AccountFilter) AddAccount(account uint64) {
	word, mask := f.locateAccount(account)
	*word |= mask
}

// MayContain is true for every added account, and for a few others.
func (f AccountFilter) MayContain(account uint64) bool {
	word, mask := f.locateAccount(account)
	return *word&mask == mask
}
