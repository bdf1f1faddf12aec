package objectid

import (
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// listRoundings returns what clients send for id after they have converted it to a double.
func listRoundings(t *testing.T, id uint64) (roundings []uint64) {
	for _, precision := range []int{-1, 13, 14, 15, 16, 30} {
		value, _, err := big.ParseFloat(strconv.FormatFloat(float64(id), 'e', precision, 64), 10, 128, big.ToNearestEven)
		if err != nil {
			t.Fatal(err)
		}
		rounded, _ := value.Uint64()
		roundings = append(roundings, rounded)
	}
	return roundings
}

func newRandomID(random *rand.Rand) uint64 {
	shard := topology.ShardID(32 + random.IntN(1<<(6+random.IntN(11))-33))
	return New(shard, Kind(random.IntN(int(DropAuction))), 1<<30+random.Uint64N(1<<40))
}

func TestEveryRoundingMayBeRounded(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		id := newRandomID(random)
		for _, rounded := range listRoundings(t, id) {
			if !MayBeRounded(rounded) {
				t.Fatalf("MayBeRounded(%d) = false, but id=%d is rounded to it", rounded, id)
			}
		}
	}
}

func TestNoIDBelow2To53MayBeRounded(t *testing.T) {
	t.Parallel()
	for _, id := range []uint64{0, 100, 256, 9e15, 1<<53 - 2} {
		if MayBeRounded(id) || CountSkippedIDs(id, 1) != 0 {
			t.Errorf("id=%d is treated as rounded, but a double represents it exactly", id)
		}
	}
}

func TestSkippedIDsLeaveNoRoundedIDInShortRange(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 0))
	for range 20_000 {
		firstID, count := newRandomID(random), uint64(1)
		if topology.GetObjectRegion(firstID) > 0 {
			count += random.Uint64N(99)
		}
		for id := range count {
			if id += firstID + CountSkippedIDs(firstID, count); MayBeRounded(id) {
				t.Fatalf("the range with first_id=%d count=%d has id=%d", firstID, count, id)
			}
		}
		if skippedCount := CountSkippedIDs(firstID, 1000); skippedCount != 0 {
			t.Fatalf("CountSkippedIDs(%d, 1000) = %d, expected 0", firstID, skippedCount)
		}
	}
}

func TestLongRangesOfSerialsAreExactAndDisjoint(t *testing.T) {
	t.Parallel()
	const count = 1000
	var previousEnd uint64
	for shard := 32; shard < 1<<16; shard++ {
		for _, sequence := range []uint64{1, 1<<exactSequenceBits - firstExactSequence - count} {
			first := SelectSerials(New(topology.ShardID(shard), Serial, sequence), count)
			if last := first + count - 1; first < previousEnd || last >= 1<<53 || GetKind(first) == Serial || GetKind(last) == Serial {
				t.Fatalf("shard=%d sequence=%d has first_serial=%d, after a range that ends at %d", shard, sequence, first, previousEnd)
			}
			if issuer := GetSerialIssuer(first + count - 1); int(issuer) != shard {
				t.Fatalf("GetSerialIssuer = %d, expected shard=%d", issuer, shard)
			}
			previousEnd = first + count
		}
	}
	if restored := New(4096, Serial, 1<<40); SelectSerials(restored, count) != restored {
		t.Errorf("the range of a restored shard from serial=%d has moved", restored)
	}
}
