package repair

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

func TestDifferencesIncludeEveryRecordThatTheRequesterLacks(t *testing.T) {
	t.Parallel()
	for seed, test := range []struct{ recordCount, absentInterval, maxSentCount, limitBytes int }{
		{150_000, 1000, 4000, 64 << 10}, {3000, 100, 700, 16}, {3000, 2, 3000, 500}, {3000, 1, 3000, 500},
	} {
		random, requester, source := rand.New(rand.NewPCG(uint64(seed), 0)), memory.NewStore(), memory.NewStore()
		var requesterBatch, sourceBatch kv.Batch
		absent := map[string]bool{}
		for range test.recordCount {
			key, value := binary.BigEndian.AppendUint64([]byte{kv.SpaceHistory}, random.Uint64()), make([]byte, 1+random.IntN(40))
			switch {
			case random.IntN(test.absentInterval) == 0:
				sourceBatch.Set(key, value)
				absent[string(key)] = true
			case random.IntN(10_000) == 0:
				requesterBatch.Set(key, value) // It is of a later entry than the source's checkpoint.
			default:
				sourceBatch.Set(key, value)
				requesterBatch.Set(key, value)
			}
		}
		cell := &testCell{t: t}
		cell.requireNoError(requester.Write(nil, &requesterBatch))
		cell.requireNoError(source.Write(nil, &sourceBatch))
		sentCount := 0
		for missing := replicastore.AllHistory; len(missing) > 0; {
			request := &Request{Keys: missing[0]}
			cell.requireNoError(request.addDigests(testLayout{}, requester, 1))
			decoder := wire.NewDecoder(request.AppendTo(nil))
			request = ReadRequest(&decoder, ModeTransfer)
			for keys := request.Keys; !slices.Equal(keys.Lower, keys.Upper); {
				response := &Response{}
				cell.requireNoError(response.readDifferences(source, keys, request, test.limitBytes))
				cell.requireNoError(response.Records.Visit(func(key, _ []byte) {
					delete(absent, string(key))
					sentCount++
				}))
				keys.Lower, missing = response.Keys.Upper, missing.Subtract(response.Keys)
			}
		}
		if len(absent) > 0 || sentCount > test.maxSentCount {
			t.Errorf("%+v: the responses omit absent_count=%d, and have sent_count=%d", test, len(absent), sentCount)
		}
	}
}

func TestResponseToDigestsOfEarlierCopyIsIgnored(t *testing.T) {
	t.Parallel()
	lost := formatRange(10, 20)
	n := newTestCell(t, lost).nodes[0]
	response := &Response{Index: testMetadata.Applied.Index, Keys: lost, DigestSeed: n.replica.copy.digestSeed}
	if !n.replica.copy.acceptResponse(2, response) {
		t.Error("the copy rejects a response to its own digests")
	}
	if n.loseKeys(lost); n.replica.copy.acceptResponse(2, response) {
		t.Error("the copy accepts a response that omits the records of an earlier copy")
	}
}
