package repair

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// A replica that has kept the history of an earlier checkpoint has most records of a range in which new ones are inserted
// at random keys. Its request has a digest of each few of its records, and the response omits those that match.

const (
	// A digest covers maxDigestRecordCount records, or ends with the one that reaches maxDigestBytes.
	maxDigestRecordCount = 16
	maxDigestBytes       = 2 << 10
	// maxRequestDigestCount keeps a request to about 64 KiB.
	maxRequestDigestCount = 4096
	// maxResponseDigestCount bounds the time of a read that finds no difference.
	maxResponseDigestCount = 1024
)

// Digest describes the requester's records from the previous Digest's Upper, or else the request's first key, up to Upper.
type Digest struct {
	Upper []byte
	Hash  uint64
}

// hashRecords has a seed, so that no client can prepare a collision.
func hashRecords(seed uint64, records replicastore.Records) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(seed)
	_, _ = digest.Write(records) // It cannot fail.
	return digest.Sum64()
}

// addDigests describes the first records that reader has in r.Keys, and shortens r.Keys if
// it has more. It stops at a unit, which is copied whole. It runs off the event loop.
func (r *Request) addDigests(layout replicastore.HistoryLayout, reader kv.Reader, seed uint64) error {
	var records replicastore.Records
	var lastKey []byte
	recordCount := 0
	addDigest := func(upper []byte) {
		r.Digests, r.DigestSeed = append(r.Digests, Digest{upper, hashRecords(seed, records)}), seed
		records, recordCount = records[:0], 0
	}
	err := reader.Scan(r.Keys.Lower, r.Keys.Upper, func(key, value []byte) bool {
		if layout.GetUnitPrefix(key) != nil {
			return false
		}
		if recordCount == maxDigestRecordCount || len(records) >= maxDigestBytes {
			if addDigest(findSeparator(lastKey, key)); len(r.Digests) == maxRequestDigestCount {
				r.Keys.Upper = slices.Clone(key)
				return false
			}
		}
		records, recordCount, lastKey = records.Append(key, value), recordCount+1, append(lastKey[:0], key...)
		return true
	})
	if recordCount > 0 {
		addDigest(append(lastKey, 0))
	}
	return err
}

// findSeparator returns the shortest prefix of key that is above previous.
func findSeparator(previous, key []byte) []byte {
	length := 0
	for length < len(previous) && previous[length] == key[length] {
		length++
	}
	return slices.Clone(key[:length+1])
}

// readDifferences sets r's records to about limitBytes of the first in keys, without those that
// match request's digests. A match proves that the requester has them, wherever keys begin or end.
func (r *Response) readDifferences(checkpoint kv.Reader, keys kv.Range, request *Request, limitBytes int) error {
	first, _ := slices.BinarySearchFunc(request.Digests, keys.Lower, func(digest Digest, lower []byte) int {
		if bytes.Compare(digest.Upper, lower) <= 0 {
			return -1
		}
		return 1
	})
	// The records from r.Records[offset:] on have yet to be compared with digests[0].
	digests, offset, comparedCount := request.Digests[first:], 0, 0
	compareRecords := func() {
		if hashRecords(request.DigestSeed, r.Records[offset:]) == digests[0].Hash {
			r.Records = r.Records[:offset]
		}
		digests, offset, comparedCount = digests[1:], len(r.Records), comparedCount+1
	}
	r.Keys, r.DigestSeed = keys, request.DigestSeed
	err := checkpoint.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
		for len(digests) > 0 && bytes.Compare(key, digests[0].Upper) >= 0 {
			compareRecords()
		}
		mayMatch := len(digests) > 0 && offset < len(r.Records) && len(r.Records)-offset < maxDigestBytes
		if !mayMatch && (len(r.Records) >= limitBytes || comparedCount >= maxResponseDigestCount) {
			r.Keys.Upper = slices.Clone(key)
			return false
		}
		r.Records = r.Records.Append(key, value)
		return true
	})
	if len(digests) > 0 {
		compareRecords()
	}
	return err
}
