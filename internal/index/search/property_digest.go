package search

import (
	"encoding/binary"
	"hash/maphash"
	"math"
)

// The slot of a listing with properties ends in a digest of them, so that a search rejects most candidates by one cache line,
// without parsing a document. The digest has a word for each property, and then their count in one byte. A word has a hash
// of the name above the value's bucket. The count is zero if there are too many properties, and then every filter may pass.
const digestWordSizeBytes = 4

var propertyNameSeed = maphash.MakeSeed()

// getDigestWord takes the result of hashing a property's name with propertyNameSeed.
func getDigestWord(nameHash uint64, value int64) uint32 {
	return uint32(nameHash)<<bucketBitCount | uint32(getBucket(value))
}

// getDigestSize returns the bytes that a slot needs behind the body of a listing with properties.
func getDigestSize(properties []Property) int {
	if len(properties) == 0 || len(properties) > math.MaxUint8 {
		return min(len(properties), 1)
	}
	return len(properties)*digestWordSizeBytes + 1
}

func storeDigest(slot []byte, properties []Property) {
	digest := slot[len(slot)-getDigestSize(properties):]
	if len(digest) == 0 {
		return
	}
	count := len(digest) / digestWordSizeBytes
	for index, property := range properties[:count] {
		binary.LittleEndian.PutUint32(digest[index*digestWordSizeBytes:], getDigestWord(maphash.Bytes(propertyNameSeed, property.Name), property.Value))
	}
	digest[len(digest)-1] = byte(count)
}

// digestRange has the words from first to first+span.
type digestRange struct{ first, span uint32 }

func (f *PropertyFilter) getDigestRange() digestRange {
	nameHash := maphash.String(propertyNameSeed, f.Name)
	first := getDigestWord(nameHash, f.Min)
	return digestRange{first, getDigestWord(nameHash, f.Max) - first}
}

// mayHaveProperty returns false only if the item in slot has no property of its own in the range.
func (r digestRange) mayHaveProperty(slot []byte) bool {
	end := len(slot) - 1
	leastOffset := uint32(math.MaxUint32)
	for words := slot[end-int(slot[end])*digestWordSizeBytes : end]; len(words) >= digestWordSizeBytes; words = words[digestWordSizeBytes:] {
		leastOffset = min(leastOffset, binary.LittleEndian.Uint32(words)-r.first)
	}
	return leastOffset <= r.span || slot[end] == 0
}
