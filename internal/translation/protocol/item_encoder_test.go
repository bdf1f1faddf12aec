package protocol

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func TestAppendItemEqualsTheMarshaledAmount(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		state := command.ItemState{
			Attributes: []byte(rapid.StringN(0, 300, -1).Draw(t, "attributes")), Version: rapid.Uint64().Draw(t, "version"), IsSoulbound: rapid.Bool().Draw(t, "soulbound"),
		}
		expectedSize := ItemSize{TextBytes: len("sword") + len(state.Attributes)}
		for name, value := range rapid.MapOfN(rapid.StringMatching(`\w{1,32}`), rapid.Int64(), 0, command.MaxPropertyCount).Draw(t, "properties") {
			state.Properties = append(state.Properties, command.Property{Name: []byte(name), Value: value})
			expectedSize.TextBytes, expectedSize.PropertyCount = expectedSize.TextBytes+len(name), expectedSize.PropertyCount+1
		}
		command.SortProperties(state.Properties)
		amount := &sunreachv1.Amount{Asset: "sword", Quantity: 1, Serial: rapid.Uint64Min(1).Draw(t, "serial")}
		FillItemState(amount, state.Append(nil))
		expected := grpccodec.AppendField([]byte("prefix"), entryFieldItem, amount)
		if actual, size := AppendItem([]byte("prefix"), entryFieldItem, "sword", amount.GetSerial(), state.Append(nil)); !bytes.Equal(actual, expected) || size != expectedSize {
			t.Fatalf("encoding=%x with size=%+v, expected %x with %+v", actual, size, expected, expectedSize)
		}
	})
}
