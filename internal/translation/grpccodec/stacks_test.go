package grpccodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestAppendStackMatchesTheGeneratedCode(t *testing.T) {
	t.Parallel()
	for _, amount := range []*sunreachv1.Amount{{Asset: "gold", Quantity: 1}, {Asset: strings.Repeat("a", 130), Quantity: math.MaxInt64}} {
		expected := AppendMessage(nil, &sunreachv1.Player{Available: []*sunreachv1.Amount{amount}})
		if actual := AppendStack(nil, amount.GetAsset(), amount.GetQuantity()); !bytes.Equal(actual, expected) {
			t.Errorf("amount {%v} has encoding %x, expected %x", amount, actual, expected)
		}
	}
}

func TestPackedStacksRoundTrip(t *testing.T) {
	t.Parallel()
	packed := AppendPackedStack(AppendPackedStack(nil, 1, 127), 127, 128)
	packed = AppendPackedStack(AppendNamedStack(packed, 128, "rune", 5), math.MaxUint32-256, math.MaxInt64)
	expected := []Stack{{1, "", 127}, {128, "", 128}, {256, "rune", 5}, {math.MaxUint32, "", math.MaxInt64}}
	if actual, err := DecodePackedStacks(nil, packed); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("stacks=%v err=%v, expected %v", actual, err, expected)
	}
}

func TestShortNumbersAreVarints(t *testing.T) {
	t.Parallel()
	for number := range uint32(1<<14 + 2) {
		quantity := int64(number * 7919 % (1<<14 + 2))
		expected := binary.AppendUvarint(binary.AppendUvarint([]byte{9}, uint64(number)), uint64(quantity))
		if actual := AppendPackedStack([]byte{9}, number, quantity); !bytes.Equal(actual, expected) {
			t.Fatalf("id_increase=%d quantity=%d have the encoding %x, expected %x", number, quantity, actual, expected)
		}
	}
}

func TestMalformedPackedStacksAreAnError(t *testing.T) {
	t.Parallel()
	for name, packed := range map[string][]byte{
		"no quantity":       {1},
		"truncated varint":  {1, 0x80},
		"truncated name":    {1, 0, 4, 'r'},
		"empty name":        {1, 0, 0, 1},
		"named no quantity": {1, 0, 1, 'r'},
		"ID overflow":       AppendPackedStack(AppendPackedStack(nil, math.MaxUint32, 1), 1, 1),
		"negative quantity": AppendPackedStack(nil, 1, -1),
	} {
		if stacks, err := DecodePackedStacks(nil, packed); !errors.Is(err, ErrMalformedStacks) {
			t.Errorf("%s: stacks=%v err=%v, expected ErrMalformedStacks", name, stacks, err)
		}
	}
}
