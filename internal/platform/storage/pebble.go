package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/connlimit"
)

const (
	// A player's ledger page can touch a hundred blob files, and each flush adds several.
	maxOpenFileCount = 16_384
	// Pebble counts its memtables, of which it keeps two or three, against the
	// cache. Only reads fill the rest.
	cacheSizeBytes    = 3*memTableSizeBytes + 128<<20
	memTableSizeBytes = 16 << 20
	// Pebble keeps a large batch in memory until it is flushed, and stalls only at 16 memtables. A further one waits from maxUnflushedBytes.
	maxUnflushedBytes = 3 * memTableSizeBytes
	// A Pebble batch doubles its buffer unless it has room for its header, and for the longest encoding of the next record.
	batchSlackBytes = 4 << 10
	// Pebble compacts level 0 once targetDepth of its tables overlap, or it has maxLevel0TableCount. Each checkpoint adds a
	// layer, and each compaction rewrites most of the next level's state, which only a start reads.
	targetDepth, maxLevel0TableCount = 24, 4000
	// Deleting many files at once discards their blocks and frees their page cache,
	// which can stall a virtual machine. Pebble exceeds this rate to keep up, and
	// when the disk has less than unpacedFreeSpaceBytes free.
	deletionBytesPerSecond = 16 << 20
	unpacedFreeSpaceBytes  = 1 << 30
)

// blobRewriteMinimumAge is a variable so that a test can provoke a rewrite.
var blobRewriteMinimumAge = 5 * time.Minute

// pebbleStore is the Store of a real node.
type pebbleStore struct {
	pebbleReader
	database      *pebble.DB
	readerOptions sstable.ReaderOptions
	fileSystem    *closingFileSystem
	filter        *keyFilter
	pacer         *compactionPacer
	history       *historyCompactor
	// writtenBytes is the approximate size of all writes since the store was opened.
	writtenBytes atomic.Uint64
}

// closingFileSystem reports a full disk once the store is closing. Pebble's Close waits
// for the paced deletions, and only the free space can raise their rate: to unpacedFreeSpaceBytes a second.
type closingFileSystem struct {
	vfs.FS
	isClosing atomic.Bool
}

// GetDiskUsage implements vfs.FS.
func (c *closingFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := c.FS.GetDiskUsage(path)
	if c.isClosing.Load() {
		usage.AvailBytes = 0
	}
	return usage, err
}

// Unwrap implements vfs.FS.
func (c *closingFileSystem) Unwrap() vfs.FS { return c.FS }

// Close closes the database. No other call may be in progress.
func (s *pebbleStore) Close() error {
	s.fileSystem.isClosing.Store(true)
	s.pacer.stop() // Pebble waits for its compactions.
	s.history.close()
	s.filter.close()
	s.iterators.discardIterators()
	return s.database.Close()
}

func openPebble(fileSystem vfs.FS, directory string, logger *slog.Logger, failure *failure) (*pebbleStore, error) {
	options := newPebbleOptions(fileSystem, directory, logger, failure)
	if err := checkBlobFileSizes(directory, options); err != nil {
		return nil, err
	}
	return openPebbleWith(directory, options, failure)
}

// newPebbleOptions tunes for what checkpoints write: mostly history pages of several
// KiB that never change, and many small player records that do. The pages go to
// blob files, which compactions rewrite only if they are small. They are packed already, and
// compressing them saves a fifth of the disk for a quarter more CPU.
// journal/store-tuning.md has the measurements.
func newPebbleOptions(fileSystem vfs.FS, directory string, logger *slog.Logger, failure *failure) *pebble.Options {
	verifier := &rewriteVerifier{FS: fileSystem, directory: directory}
	options := &pebble.Options{
		FS:                          verifier,
		Logger:                      pebbleLogger{logger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		MaxOpenFiles:                connlimit.GetDescriptorShare(4, maxOpenFileCount),
		CacheSize:                   cacheSizeBytes,
		MemTableSize:                memTableSizeBytes,
		MemTableStopWritesThreshold: 16,
		L0CompactionThreshold:       2 * targetDepth,
		L0CompactionFileThreshold:   maxLevel0TableCount,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, 2 },
		TargetByteDeletionRate:      deletionBytesPerSecond,
		FreeSpaceThresholdBytes:     unpacedFreeSpaceBytes,
		FreeSpaceTimeframe:          time.Second,
		EventListener:               newEventListener(verifier, logger, failure),
	}
	options.TargetFileSizes[0] = 8 << 20
	// Blob files have this block size too, and reading one ledger page allocates a block.
	options.Levels[0].BlockSize = 4 << 10
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// A compaction beyond the reference depth rewrites its values to restore
		// their order. Pages are written in key order, so that would gain nothing.
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1 << 9, MaxBlobReferenceDepth: math.MaxInt32, RewriteMinimumAge: blobRewriteMinimumAge, TargetGarbageRatio: 0.3,
		}
	}
	options.Experimental.SpanPolicyFunc = getSpanPolicy
	return options
}

func openPebbleWith(directory string, options *pebble.Options, failure *failure) (*pebbleStore, error) {
	if err := checkManifest(options.FS, directory); err != nil {
		return nil, err
	}
	pacer := newCompactionPacer(options.FS)
	fileSystem := &closingFileSystem{FS: pacer}
	options.FS = fileSystem
	merger := new(blobMerger)
	merger.installPolicy(options)
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	options.EnsureDefaults()
	pacer.start(func() int { return int(database.Metrics().Levels[0].Sublevels) })
	reader := pebbleReader{database, failure, new(iteratorPool)}
	return &pebbleStore{
		pebbleReader: reader, database: database, readerOptions: options.MakeReaderOptions(), fileSystem: fileSystem,
		filter: &keyFilter{database: database, source: reader, maxSizeBytes: defaultMaxFilterBytes}, pacer: pacer, history: newHistoryCompactor(database, options, merger),
	}, nil
}

// A key's space ends at spaceEnd, and its kind at kindEnd.
const spaceEnd, kindEnd = kv.ReplicaPrefixSizeBytes + 1, kv.ReplicaPrefixSizeBytes + 2

// getSpanPolicy gives a replica's state, and each kind of its history, tables of
// their own. New history then overlaps no older table, and moves down the levels
// without a rewrite of the players next to it.
func getSpanPolicy(key []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	if len(key) < kv.ReplicaPrefixSizeBytes {
		return policy, nil, nil
	}
	prefix, suffix := key[:kv.ReplicaPrefixSizeBytes], key[kv.ReplicaPrefixSizeBytes:]
	if len(suffix) > 0 && suffix[0] == kv.SpaceState {
		// State is overwritten in random order, and read in key order at start.
		policy.ValueStoragePolicy = pebble.ValueStorageLowReadLatency
	}
	if index := slices.IndexFunc(spanEnds, func(end []byte) bool { return bytes.Compare(suffix, end) < 0 }); index >= 0 {
		return policy, slices.Concat(prefix, spanEnds[index]), nil
	}
	return policy, kv.GetPrefixEnd(prefix), nil
}

// spanEnds are the keys of a generation that start a table, in ascending order. Only the kinds
// that exist are among them, because a range deletion writes a table for each span that it crosses.
var spanEnds = func() (ends [][]byte) {
	// The first two follow the store's identity record and a checkpoint's metadata and checksums.
	ends = [][]byte{{kv.SpaceReplica}, {kv.SpaceReplica, 1}}
	for space, kinds := range map[byte][]byte{
		kv.SpaceReplica: []byte(kv.ReplicaKinds), kv.SpaceHistory: []byte(kv.HistoryKinds),
		// New listings and imported players have ascending keys, but a table that also has a record of an earlier kind overlaps all older ones.
		kv.SpaceState: {kv.KindListing, kv.KindPlayer},
	} {
		ends = append(ends, []byte{space}, []byte{space + 1})
		for _, kind := range kinds {
			ends = append(ends, []byte{space, kind}, []byte{space, kind + 1})
		}
	}
	slices.SortFunc(ends, bytes.Compare)
	return ends
}()

func classifyPebbleError(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// Get implements kv.Reader.
func (s *pebbleStore) Get(key []byte) ([]byte, error) {
	if isProbed(key) {
		return s.filter.getValue(key)
	}
	return s.pebbleReader.Get(key)
}

// Write implements Store. It must stay the only way to add a key, because it maintains the filter.
func (s *pebbleStore) Write(prefix []byte, batches ...*kv.Batch) error {
	sizeBytes := 0
	for _, batch := range batches {
		// A kind, and usually three bytes of lengths.
		sizeBytes += batch.SizeBytes() + batch.CountMutations()*(len(prefix)+4)
	}
	if sizeBytes >= memTableSizeBytes && s.database.Metrics().MemTable.Size > maxUnflushedBytes {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	target := s.database.NewBatchWithSize(sizeBytes + batchSlackBytes)
	key, end := bytes.Clone(prefix), bytes.Clone(prefix)
	s.filter.mutex.RLock()
	defer s.filter.mutex.RUnlock()
	for _, batch := range batches {
		for mutation := range batch.AllSorted() {
			var err error
			key = append(key[:len(prefix)], mutation.Key...)
			switch mutation.Kind {
			case kv.MutationSet:
				s.filter.addKey(key)
				err = target.Set(key, mutation.Value, nil)
			case kv.MutationDelete:
				err = target.Delete(key, nil)
			case kv.MutationDeleteRange:
				end = append(end[:len(prefix)], mutation.Value...)
				err = target.DeleteRange(key, end, nil)
			}
			if err != nil {
				return errors.Join(err, target.Close())
			}
		}
	}
	defer s.iterators.discardIterators()
	defer s.writtenBytes.Add(uint64(sizeBytes))
	return errors.Join(target.Commit(pebble.NoSync), target.Close())
}

// Flush implements Store. Pebble retries a failed flush forever, so Flush also
// returns on the first background error.
func (s *pebbleStore) Flush() error {
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		s.history.startRun()
	case <-s.failure.occurred:
	}
	return s.failure.getError()
}

// NewSnapshot implements Store.
func (s *pebbleStore) NewSnapshot() kv.Snapshot {
	return pebbleReader{s.database.NewSnapshot(), s.failure, nil}
}

// pebbleReader adapts a database or one of its snapshots.
type pebbleReader struct {
	reader  pebble.Reader
	failure *failure
	// iterators is nil for a snapshot.
	iterators *iteratorPool
}

// checkError reports corruption, whoever the caller is and whatever it does with the result.
func (r pebbleReader) checkError(err error) error {
	if err = classifyPebbleError(err); errors.Is(err, ErrCorrupt) {
		r.failure.report(err)
	}
	return err
}

func (r pebbleReader) readValue(iterator *pebble.Iterator) ([]byte, error) {
	key := iterator.Key()
	value, err := iterator.ValueAndErr()
	if err != nil && pebble.IsCorruptionError(err) {
		r.failure.report(valueError{bytes.Clone(key), err.Error()})
	}
	return value, err
}

// Get implements kv.Reader. It skips the last level's Bloom filters, which are large and rarely in the cache.
func (r pebbleReader) Get(key []byte) (value []byte, err error) {
	err = r.useIterator(nil, nil, func(iterator *pebble.Iterator) {
		// With the default comparer, a key's prefix is the whole key.
		if iterator.SeekPrefixGE(key) {
			stored, _ := r.readValue(iterator)
			value = bytes.Clone(stored)
		}
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

// Scan implements kv.Reader.
func (r pebbleReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return r.useIterator(lower, upper, func(iterator *pebble.Iterator) {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			if value, err := r.readValue(iterator); err != nil || !visit(iterator.Key(), value) {
				break
			}
		}
	})
}

// useIterator calls read with an iterator that has every completed write, and returns the iterator's error.
func (r pebbleReader) useIterator(lower, upper []byte, read func(*pebble.Iterator)) (err error) {
	var iterator *pebble.Iterator
	var epoch uint64
	if r.iterators != nil {
		iterator, epoch = r.iterators.takeIterator()
	}
	if iterator != nil {
		iterator.SetBounds(lower, upper)
	} else if iterator, err = r.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err != nil {
		return r.checkError(err)
	}
	if read(iterator); r.iterators != nil && iterator.Error() == nil && r.iterators.tryRelease(iterator, epoch) {
		return nil
	}
	return r.checkError(iterator.Close())
}

// Close implements kv.Snapshot.
func (r pebbleReader) Close() error { return r.reader.Close() }

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("store event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("store error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when a manifest write has failed.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("store failed: " + fmt.Sprintf(format, arguments...))
}
