package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
)

func (f *keyFilter) waitForBuild() {
	f.builderMutex.Lock()
	defer f.builderMutex.Unlock()
}

// filterFixture is a store and the keys that it must find. A key that the filter lacks would be executed twice.
type filterFixture struct {
	*testing.T
	fileSystem *vfs.MemFS
	disk       *Disk
	random     *rand.Rand
	keys       [][]byte
}

func newFilterFixture(t *testing.T) *filterFixture {
	f := &filterFixture{T: t, fileSystem: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1))}
	f.openDisk()
	f.requireNoError(f.disk.Log.RaiseVersion(format.Latest))
	t.Cleanup(func() { f.requireNoError(f.disk.Close()) })
	return f
}

func (f *filterFixture) requireNoError(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *filterFixture) openDisk() {
	var err error
	f.disk, err = Open("data", Options{FileSystem: f.fileSystem})
	f.requireNoError(err)
}

func (f *filterFixture) drawKey(replica byte) []byte {
	return append([]byte{0, replica, 0, 1}, formatOpaqueKey(f.random.Uint64(), f.random.Uint64())...)
}

// writeKeys stores keys as a checkpoint, a transfer or a restore does: under a prefix, and between records of other kinds.
func (f *filterFixture) writeKeys(keys [][]byte) {
	var batch kv.Batch
	for _, space := range []byte{kv.SpaceReplica, kv.SpaceHistory, kv.SpaceState} {
		batch.Set([]byte{space, 'U'}, []byte{1})
	}
	for _, key := range keys {
		batch.Set(key[kv.ReplicaPrefixSizeBytes:], []byte{1})
	}
	f.requireNoError(f.disk.Store.Write(keys[0][:kv.ReplicaPrefixSizeBytes], &batch))
}

func (f *filterFixture) addKeys(replica byte, keyCount int) {
	for range keyCount {
		f.keys = append(f.keys, f.drawKey(replica))
	}
	f.writeKeys(f.keys[len(f.keys)-keyCount:])
}

func (f *filterFixture) lookUpAbsentKeys(keyCount int) {
	for range keyCount {
		if value, err := f.disk.Store.Get(f.drawKey(1)); value != nil || err != nil {
			f.Fatalf("an absent key has value=%x and error=%v", value, err)
		}
	}
}

func (f *filterFixture) requireKeys(step string) {
	f.Helper()
	f.lookUpAbsentKeys(1)
	if f.disk.store.filter.waitForBuild(); f.disk.store.filter.complete.Load() == nil {
		f.Fatalf("step=%q: the store has no filter", step)
	}
	for _, key := range f.keys {
		if value, err := f.disk.Store.Get(key); value == nil {
			f.Fatalf("step=%q: key=%x has no value, and error=%v", step, key, err)
		}
	}
}

func TestFilterHasKeysWrittenBeforeDuringAndAfterItsBuilds(t *testing.T) {
	t.Parallel()
	f := newFilterFixture(t)
	filter := f.disk.store.filter
	f.addKeys(1, 2*filterStepKeyCount)
	for range 5 {
		var build sync.WaitGroup
		isBuilt := make(chan struct{})
		build.Go(func() { defer close(isBuilt); filter.buildFilter(minFilterBytes) })
		for batchCount := 0; batchCount < 200 && !isChannelClosed(isBuilt); batchCount++ {
			f.addKeys(byte(1+batchCount%3), 50)
		}
		build.Wait()
	}
	f.addKeys(2, 1000)
	f.requireKeys("concurrent builds")
}

func isChannelClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestFullFilterIsRebuiltLarger(t *testing.T) {
	t.Parallel()
	f := newFilterFixture(t)
	f.requireKeys("empty")
	filter := f.disk.store.filter
	filter.buildFilter(1 << 10)
	f.addKeys(1, 10_000)
	f.lookUpAbsentKeys(2 * filterCheckInterval)
	if f.requireKeys("growth"); len(filter.complete.Load().words)*8 < minFilterBytes {
		t.Errorf("the filter has word_count=%d; expected it to have grown", len(filter.complete.Load().words))
	}
}

func TestFilterHasKeysAfterTransfersRestartsAndSalvage(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	f := newFilterFixture(t)
	f.addKeys(1, keyCount)
	f.requireKeys("restore into an empty store")

	f.addKeys(2, keyCount)
	f.requireNoError(f.disk.store.ExciseRange(kv.NewPrefixRange(0, 1, 0, 1)))
	replaced := f.keys[:keyCount]
	f.keys = f.keys[keyCount:]
	f.requireKeys("snapshot under another prefix")

	f.disk.store.filter.buildFilter(minFilterBytes)
	f.writeKeys(replaced)
	f.keys = append(f.keys, replaced...)
	f.requireKeys("keys that were deleted during a build")

	f.requireNoError(f.disk.Store.Flush())
	f.addKeys(3, keyCount)
	crashed := f.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f.requireNoError(f.disk.Close())
	f.fileSystem = crashed
	f.openDisk()
	unflushed := slices.Clone(f.keys[2*keyCount:])
	f.keys = f.keys[:2*keyCount]
	f.requireKeys("power loss")
	f.writeKeys(unflushed)
	f.keys = append(f.keys, unflushed...)
	f.requireKeys("replay of the log")

	f.requireNoError(f.disk.Store.Flush())
	tables := listTables(f.disk.store.database)
	damaged := tables[slices.IndexFunc(tables, func(table tableDescription) bool { return kv.Ranges{table.bounds}.Contains(unflushed[0]) })]
	f.requireNoError(f.disk.Close())
	contents, err := f.fileSystem.UnsafeGetFileDataBuffer(f.fileSystem.PathJoin(f.disk.getPath(storeName), damaged.name))
	f.requireNoError(err)
	contents[len(contents)/4] ^= 1
	f.openDisk()
	f.disk.store.filter.buildFilter(minFilterBytes)
	if f.disk.store.filter.complete.Load() != nil || !errors.Is(f.disk.store.failure.getError(), ErrCorrupt) {
		t.Fatalf("a build that reads a damaged table gave a filter, or error=%v instead of ErrCorrupt", f.disk.store.failure.getError())
	}
	_ = f.disk.Close() // It may repeat the failure.
	f.openDisk()
	lost, err := LoadLostRanges(f.disk.Store)
	f.requireNoError(err)
	lostKeys := slices.DeleteFunc(slices.Clone(f.keys), func(key []byte) bool { return !lost.Contains(key) })
	f.keys = slices.DeleteFunc(f.keys, lost.Contains)
	if !slices.EqualFunc(lostKeys, unflushed, bytes.Equal) {
		t.Fatalf("the salvage lost key_count=%d; expected the %d of the damaged table", len(lostKeys), len(unflushed))
	}
	f.requireKeys("salvage")
	f.writeKeys(lostKeys)
	f.keys = append(f.keys, lostKeys...)
	f.requireKeys("history repair")
}
