package load

import (
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
)

// zipf draws ranks from 0 to count-1 with probability proportional to
// (rank+1)^-exponent, by Hörmann and Derflinger's rejection-inversion.
// rand.Zipf requires an exponent above 1, and is bound to one generator.
type zipf struct {
	count                       int
	exponent                    float64
	firstIntegral, lastIntegral float64
	// acceptanceDistance is how close to an integer a draw is accepted without a test.
	acceptanceDistance float64
}

func newZipf(count int, exponent float64) *zipf {
	z := &zipf{count: count, exponent: exponent}
	z.firstIntegral = z.integrate(1.5) - 1
	z.lastIntegral = z.integrate(float64(count) + 0.5)
	z.acceptanceDistance = 2 - z.invertIntegral(z.integrate(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) draw(random *rand.Rand) int {
	if z.exponent == 0 {
		return random.IntN(z.count)
	}
	for {
		integral := z.lastIntegral + random.Float64()*(z.firstIntegral-z.lastIntegral)
		position := z.invertIntegral(integral)
		rank := min(max(math.Floor(position+0.5), 1), float64(z.count))
		if rank-position <= z.acceptanceDistance || integral >= z.integrate(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}

// integrate returns the integral of x^-exponent from 1 to position.
func (z *zipf) integrate(position float64) float64 {
	if z.exponent == 1 {
		return math.Log(position)
	}
	return math.Expm1((1-z.exponent)*math.Log(position)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(integral float64) float64 {
	if z.exponent == 1 {
		return math.Exp(integral)
	}
	return math.Exp(math.Log1p((1-z.exponent)*integral) / (1 - z.exponent))
}

func drawChance(random *rand.Rand, share float64) bool { return share > 0 && random.Float64() < share }

// weights draws an index with probability proportional to its weight.
type weights []float64

func (w weights) getSum() float64 {
	var sum float64
	for _, weight := range w {
		sum += weight
	}
	return sum
}

func (w weights) draw(random *rand.Rand) int {
	remaining, lastPositive := random.Float64()*w.getSum(), 0
	for index, weight := range w {
		if weight > 0 {
			lastPositive = index
			if remaining -= weight; remaining < 0 {
				break
			}
		}
	}
	return lastPositive
}

// divide splits total in proportion to the weights. The parts sum to total if a weight is positive.
func (w weights) divide(total int) []int {
	parts := make([]int, len(w))
	sum := w.getSum()
	var cumulativeWeight float64
	var assigned int
	for index, weight := range w {
		if weight > 0 {
			cumulativeWeight += weight
			parts[index] = int(math.Round(float64(total)*cumulativeWeight/sum)) - assigned
			assigned += parts[index]
		}
	}
	return parts
}

// permutationPrime exceeds every player count, so it is coprime with each.
const permutationPrime = 1<<61 - 1

// permuteIndex maps the indexes below count to each other, differently for each seed.
func permuteIndex(index, count int, seed uint64) int {
	high, low := bits.Mul64(uint64(index)+seed>>1, permutationPrime)
	return int(bits.Rem64(high, low, uint64(count)))
}

// inversePermutation undoes permuteIndex for one count and seed.
type inversePermutation struct{ count, factor, offset uint64 }

func newInversePermutation(count int, seed uint64) inversePermutation {
	factor := new(big.Int).ModInverse(big.NewInt(permutationPrime), big.NewInt(int64(count)))
	return inversePermutation{uint64(count), factor.Uint64(), uint64(count) - seed>>1%uint64(count)}
}

// findIndex returns the index that permuteIndex maps to permuted.
func (p inversePermutation) findIndex(permuted int) int {
	high, low := bits.Mul64(uint64(permuted), p.factor)
	return int((bits.Rem64(high, low, p.count) + p.offset) % p.count)
}

// hashFraction maps (seed, index) to a uniform number from 0 up to 1.
func hashFraction(seed uint64, index int) float64 {
	var generator rand.PCG
	generator.Seed(seed, uint64(index))
	return float64(generator.Uint64()>>11) / (1 << 53)
}
