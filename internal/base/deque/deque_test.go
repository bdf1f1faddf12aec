package deque

import (
	"math/rand/v2"
	"testing"
)

func TestDequeMatchesSliceThroughGrowthAndShrinkage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Deque[int]
	var expected []int
	for step := range 200_000 {
		pushProbability := 0.8
		if step%100_000 >= 40_000 {
			pushProbability = 0.2
		}
		if random.Float64() < pushProbability {
			queue.PushBack(step)
			expected = append(expected, step)
		} else if len(expected) > 0 {
			if actual := queue.PopFront(); actual != expected[0] {
				t.Fatalf("step=%d: PopFront()=%d, expected %d", step, actual, expected[0])
			}
			expected = expected[1:]
		}
		if queue.Len() != len(expected) {
			t.Fatalf("step=%d: Len()=%d, expected %d", step, queue.Len(), len(expected))
		}
	}
	if len(queue.ring) > 4096 {
		t.Errorf("capacity=%d with %d elements, expected the ring to shrink", len(queue.ring), queue.Len())
	}
}
