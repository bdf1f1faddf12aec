package search

import (
	"bytes"
	"math"
	"testing"
)

func TestEachSizeHasOneClassThatHoldsIt(t *testing.T) {
	t.Parallel()
	var slotSizes [sizeClassCount]int
	for sizeBytes := 1; sizeBytes <= slotHeaderSizeBytes+math.MaxUint16; sizeBytes++ {
		class, slotSizeBytes := findSizeClass(sizeBytes)
		slotClass, _ := findSizeClass(slotSizeBytes)
		if slotSizeBytes < sizeBytes || slotSizeBytes > sizeBytes*5/4+sizeClassStepBytes || slotClass != class || slotSizes[class] != 0 && slotSizes[class] != slotSizeBytes {
			t.Fatalf("size=%d has class=%d of %d bytes; that size has class=%d, and the class had %d bytes", sizeBytes, class, slotSizeBytes, slotClass, slotSizes[class])
		}
		slotSizes[class] = slotSizeBytes
	}
}

func TestIndexStoresDocumentsOfEverySize(t *testing.T) {
	t.Parallel()
	index := NewIndex(nil)
	for _, sizeBytes := range []int{1, 2048, 3500, MaxDocumentSizeBytes, 80} {
		listing := Listing{ID: 1, Asset: 1, Currency: 1, UnitPrice: math.MaxInt64, ClosesAt: math.MaxInt64, Document: bytes.Repeat([]byte{7}, sizeBytes)}
		applyChanges(t, index, 0, AppendListing(nil, &listing))
		if results, _ := searchPage(index, &Query{MaxPrice: math.MaxInt64, Limit: 2}); len(results) != 1 || !bytes.Equal(results[0].Document, listing.Document) {
			t.Errorf("a document of %d bytes gave %d results, expected itself", sizeBytes, len(results))
		}
	}
}
