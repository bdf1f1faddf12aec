//go:build !linux || race

package heap

// reservation is empty. Only Linux has transparent huge pages, and the race
// detector would allocate shadow memory for all of it.
type reservation struct{}

func reserveAddresses() reservation { return reservation{} }

func (reservation) prefault(_, _ uint64) {}
