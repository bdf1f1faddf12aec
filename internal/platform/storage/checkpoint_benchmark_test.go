package storage_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// BenchmarkCheckpointWrite stores and flushes batches like those of a busy shard: small records of a few types, in random order.
func BenchmarkCheckpointWrite(b *testing.B) {
	const recordCount = 150_000
	disk, err := storage.Open(b.TempDir(), storage.Options{})
	requireNoError(b, err)
	defer disk.Close()
	var batch kv.Batch
	random, value := rand.New(rand.NewPCG(1, 1)), make([]byte, 100)
	for index := range recordCount {
		key := []byte{kv.SpaceState, "tpl"[3*index/recordCount]}
		batch.Set(binary.BigEndian.AppendUint64(key, random.Uint64N(1<<24)), value)
	}
	startedAt, metadata := getCPUMicroseconds(), new(kv.Batch)
	metadata.Set([]byte{kv.SpaceReplica}, value)
	for prefix := uint32(1); b.Loop(); prefix++ {
		requireNoError(b, errors.Join(disk.Store.Write(binary.BigEndian.AppendUint32(nil, prefix), &batch, metadata), disk.Store.Flush()))
	}
	b.ReportMetric(1000*(getCPUMicroseconds()-startedAt)/float64(b.N)/recordCount, "CPU-ns/record")
}
