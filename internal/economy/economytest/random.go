package economytest

import (
	"math/rand/v2"
	"testing"
)

// ChooseValue returns a uniformly random element of values.
func ChooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// GetSeedCount returns the number of seeds of a property test, which -short reduces.
func GetSeedCount() uint64 {
	if testing.Short() {
		return 2
	}
	return 12
}
