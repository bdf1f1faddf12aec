package holdings

import "github.com/sulvane/sunreach/internal/economy/flat"

// packedQuantity is a non-negative int64 in four bytes, which halves the size of
// a stack. Below largeQuantityBit it is the quantity itself. Otherwise its other
// bits are a handle in a quantityStore.
type packedQuantity uint32

const largeQuantityBit = 1 << 31

// quantityStore holds the quantities that do not fit in a packedQuantity.
type quantityStore struct {
	large flat.Slab[int64]
}

// unpack returns zero if source is nil.
func (q *quantityStore) unpack(source *packedQuantity) int64 {
	switch {
	case source == nil:
		return 0
	case *source < largeQuantityBit:
		return int64(*source)
	}
	return *q.large.Get(flat.Handle(*source - largeQuantityBit))
}

// pack replaces the quantity of target. Set it to zero before discarding it.
func (q *quantityStore) pack(target *packedQuantity, quantity int64) {
	if uint64(*target)|uint64(quantity) < largeQuantityBit {
		*target = packedQuantity(quantity)
	} else {
		q.packLarge(target, quantity)
	}
}

func (q *quantityStore) packLarge(target *packedQuantity, quantity int64) {
	if *target >= largeQuantityBit {
		q.large.Free(flat.Handle(*target - largeQuantityBit))
	}
	if uint64(quantity) < largeQuantityBit {
		*target = packedQuantity(quantity)
		return
	}
	handle, stored := q.large.Allocate()
	*target, *stored = packedQuantity(handle)+largeQuantityBit, quantity
}
