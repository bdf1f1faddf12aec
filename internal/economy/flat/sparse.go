package flat

// maxDenseLength bounds the part of a SparseArray that needs no hashing, and no object
// for each element. It covers a catalog of the greatest size with consecutive IDs.
const maxDenseLength = 1 << 18

// SparseArray has an element for every uint32. It suits asset IDs, which are
// usually small. A pointer to an element is valid until the next Put.
type SparseArray[T any] struct {
	dense  []T
	sparse map[uint32]*T
}

// Find returns the element at index. It may return nil instead of a zero element.
func (a *SparseArray[T]) Find(index uint32) *T {
	if index < uint32(len(a.dense)) {
		return &a.dense[index]
	}
	return a.sparse[index]
}

// Put returns the element at index, which is zero at first.
func (a *SparseArray[T]) Put(index uint32) *T {
	if index < uint32(len(a.dense)) {
		return &a.dense[index]
	}
	return a.allocateElement(index)
}

func (a *SparseArray[T]) allocateElement(index uint32) *T {
	if index < maxDenseLength {
		a.dense = append(a.dense, make([]T, int(index)+1-len(a.dense))...)
		return &a.dense[index]
	}
	if a.sparse == nil {
		a.sparse = map[uint32]*T{}
	}
	if a.sparse[index] == nil {
		a.sparse[index] = new(T)
	}
	return a.sparse[index]
}
