package kv

// CountedRange is history whose amount a checkpoint records, so that the union of several partial copies can be proved complete.
type CountedRange struct {
	// No record in Retained has been deleted. Pruned has no record that is still needed.
	Retained, Pruned Range
	// IsComplete reports whether the checkpoint has every record in Retained. It must have none of a later entry.
	IsComplete func() (bool, error)
}

// NewCountedRange returns a range that is complete if measure sums to expected over the values in retained.
func NewCountedRange(checkpoint Reader, retained Range, expected uint64, measure func(value []byte) uint64) CountedRange {
	return CountedRange{Retained: retained, IsComplete: func() (bool, error) {
		sum := uint64(0)
		err := checkpoint.Scan(retained.Lower, retained.Upper, func(_, value []byte) bool {
			sum += measure(value)
			return true
		})
		return sum == expected, err
	}}
}

// CountRecord is the measure of a range whose records are counted.
func CountRecord([]byte) uint64 { return 1 }
