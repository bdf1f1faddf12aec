package search

import (
	"encoding/binary"
	"math"
)

// The slot of a sorted listing with properties ends in a digest of them, so that a search decides about nearly every candidate by one cache
// line, without parsing a document. The digest has a word for each property, and then their count in one byte. A word has the property's
// number above the value's bucket. The count is zero if there are too many properties, and then the digest decides nothing.
const (
	digestWordSizeBytes = 4
	// prefetchedDigestSizeBytes covers seven properties.
	prefetchedDigestSizeBytes = 32
	// overflowWord stands for the properties whose numbers do not fit in a word.
	overflowWord = math.MaxUint32 >> bucketBitCount << bucketBitCount
)

// getDigestWord takes a scope of a property.
func getDigestWord(extent scope) uint32 { return uint32(min(extent-firstPropertyScope, overflowWord)) }

// getDigestSize returns the bytes that a slot needs behind the body of a listing with properties.
func getDigestSize(properties []Property) int {
	if len(properties) == 0 || len(properties) > math.MaxUint8 {
		return min(len(properties), 1)
	}
	return len(properties)*digestWordSizeBytes + 1
}

// storeDigest takes the listing's insertion for each of properties.
func storeDigest(slot []byte, properties []Property, insertions []insertion) {
	digest := slot[len(slot)-getDigestSize(properties):]
	if len(digest) == 0 {
		return
	}
	count := len(digest) / digestWordSizeBytes
	for index := range count {
		binary.LittleEndian.PutUint32(digest[index*digestWordSizeBytes:], getDigestWord(insertions[index].extent))
	}
	digest[len(digest)-1] = byte(count)
}

// digestVerdict is what a digest says about one filter.
type digestVerdict uint8

const (
	digestRejects digestVerdict = iota
	digestAccepts
	// digestLacksProperty leaves the decision to the item's type, and digestIsAmbiguous to its document.
	digestLacksProperty
	digestIsAmbiguous
)

// digestFilter is a PropertyFilter in terms of digests. It is valid while the Index's lock is held.
type digestFilter struct {
	// isListed says that an item has the property. firstWord is then that of its bucket zero.
	isListed  bool
	firstWord uint32
	// The buckets from minBucket to maxBucket have a value that passes, and those from minWholeBucket to maxWholeBucket no other.
	minBucket, maxBucket, minWholeBucket, maxWholeBucket int
}

func (x *Index) newDigestFilter(filter *PropertyFilter) digestFilter {
	source := x.properties[filter.Name]
	if source == nil {
		return digestFilter{}
	}
	created := digestFilter{isListed: true, firstWord: getDigestWord(source.first), minBucket: int(getBucket(filter.Min)), maxBucket: int(getBucket(filter.Max))}
	created.minWholeBucket, created.maxWholeBucket = created.minBucket, created.maxBucket
	if filter.Min > math.MinInt64 {
		created.minWholeBucket = int(getBucket(filter.Min-1)) + 1
	}
	if filter.Max < math.MaxInt64 {
		created.maxWholeBucket = int(getBucket(filter.Max+1)) - 1
	}
	return created
}

func (f *digestFilter) checkDigest(slot []byte) digestVerdict {
	end := len(slot) - 1
	leastOffset := uint32(math.MaxUint32)
	for words := slot[end-int(slot[end])*digestWordSizeBytes : end]; len(words) >= digestWordSizeBytes; words = words[digestWordSizeBytes:] {
		leastOffset = min(leastOffset, binary.LittleEndian.Uint32(words)-f.firstWord)
	}
	switch bucket := int(leastOffset); {
	case slot[end] == 0:
		return digestIsAmbiguous
	case !f.isListed || leastOffset >= 1<<bucketBitCount:
		return digestLacksProperty
	case f.firstWord == overflowWord:
		return digestIsAmbiguous
	case bucket < f.minBucket || bucket > f.maxBucket:
		return digestRejects
	case bucket < f.minWholeBucket || bucket > f.maxWholeBucket:
		return digestIsAmbiguous
	default:
		return digestAccepts
	}
}
