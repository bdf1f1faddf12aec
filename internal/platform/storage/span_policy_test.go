package storage

import (
	"bytes"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
)

func TestDeletionOfAGenerationCrossesFewSpans(t *testing.T) {
	t.Parallel()
	prefix, spanCount := []byte{0, 3, 0, 1}, 0
	for key, prefixEnd := prefix, kv.GetPrefixEnd(prefix); !bytes.Equal(key, prefixEnd); spanCount++ {
		_, end, _ := getSpanPolicy(key)
		if bytes.Compare(end, key) <= 0 || bytes.Compare(end, prefixEnd) > 0 || spanCount > 32 {
			t.Fatalf("span number %d from key=%x has end=%x; expected at most 32 spans that end at %x", spanCount, key, end, prefixEnd)
		}
		key = end
	}
}
