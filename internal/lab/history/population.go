package history

import (
	"math"
	"math/rand/v2"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxTailStackCount is the largest inventory of a long-tailed population.
const maxTailStackCount = 10_000

// Stack is a quantity of one currency or item type, by its catalog ID.
type Stack struct {
	Asset    uint32
	Quantity int64
}

// Population describes the seeded players as a pure function, because their
// grants are too many to record. The seeder must get ok for each grant.
type Population struct {
	Seed uint64 `json:"seed"`
	// PlayerCounts is indexed by region. A region's accounts are 1 to its count.
	PlayerCounts []uint64 `json:"player_counts"`
	// Balances are granted to every player.
	Balances []Stack `json:"balances"`
	// Items are the stackable item types that inventories are drawn from.
	Items []uint32 `json:"items"`
	// MeanStackCount is the mean of a uniform count of item stacks per player.
	// The count is at most len(Items).
	MeanStackCount int `json:"mean_stack_count"`
	// StackCountTailExponent, if positive, makes the count a Pareto variable instead,
	// cut off at maxTailStackCount, which lowers its mean slightly.
	StackCountTailExponent float64 `json:"stack_count_tail_exponent,omitempty"`
	// StackQuantity is the quantity in each item stack.
	StackQuantity int64 `json:"stack_quantity"`
}

// Contains reports whether player is one of the seeded players.
func (p *Population) Contains(player topology.PlayerID) bool {
	return int(player.Region) < len(p.PlayerCounts) && player.Account >= 1 && player.Account <= p.PlayerCounts[player.Region]
}

// GetItemRange returns the item types seeded to player: count consecutive
// elements of Items, starting at firstIndex and wrapping around. The first
// index is skewed towards 0, so that some item types are far more common.
func (p *Population) GetItemRange(player topology.PlayerID) (firstIndex, count int) {
	if len(p.Items) == 0 || p.MeanStackCount <= 0 {
		return 0, 0
	}
	var generator rand.PCG
	generator.Seed(p.Seed^uint64(player.Region)<<56, player.Account)
	drawFraction := func() float64 { return float64(generator.Uint64()>>11) / (1 << 53) }
	if exponent := p.StackCountTailExponent; exponent > 0 {
		scale := (float64(p.MeanStackCount) - 0.5) * (exponent - 1)
		count = int(min(1+float64(scale*(math.Pow(1-drawFraction(), -1/exponent)-1)), maxTailStackCount))
	} else {
		count = 1 + int(generator.Uint64()%uint64(2*p.MeanStackCount-1))
	}
	fraction := drawFraction()
	return int(fraction * fraction * fraction * float64(len(p.Items))), min(count, len(p.Items))
}

// AppendHoldings appends what player is seeded with; each asset appears once.
func (p *Population) AppendHoldings(stacks []Stack, player topology.PlayerID) []Stack {
	if !p.Contains(player) {
		return stacks
	}
	stacks = append(stacks, p.Balances...)
	firstIndex, count := p.GetItemRange(player)
	for offset := range count {
		stacks = append(stacks, Stack{Asset: p.Items[(firstIndex+offset)%len(p.Items)], Quantity: p.StackQuantity})
	}
	return stacks
}
