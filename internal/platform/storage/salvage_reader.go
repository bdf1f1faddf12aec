package storage

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
)

const (
	salvageCacheSizeBytes   = 8 << 20
	maxSalvageOpenFileCount = 128
)

// SalvageReader reads what is intact in a salvage copy. It is safe for concurrent use.
type SalvageReader interface {
	// ScanIntact is like kv.Reader.Scan, but skips damage. Within gaps it may omit records, and
	// visit deleted ones. If visit returns false, gaps includes that key and the rest of keys.
	ScanIntact(keys kv.Range, visit func(key, value []byte) bool) (gaps kv.Ranges, err error)
	// ScanDeleted visits the keys whose last readable entry deletes only that key. A compaction drops such entries.
	ScanDeleted(keys kv.Range, visit func(key []byte)) error
}

// salvageReader opens its copy at the first scan, and never writes to it.
type salvageReader struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger

	mutex    sync.Mutex
	isClosed bool
	database *pebble.DB
	overlay  *salvageOverlay
}

func (r *salvageReader) openDatabase() error {
	if err := checkManifest(r.fileSystem, r.directory); err != nil {
		return err
	}
	// The file system's failure is never reported, so that it continues to read after damage.
	overlay := &salvageOverlay{
		FS: checkedFileSystem{r.fileSystem, &failure{}}, replacements: vfs.NewMem(), tables: map[string]tableCondition{},
	}
	options := newPebbleOptions(overlay, r.directory, r.logger, &failure{occurred: make(chan struct{})})
	options.ReadOnly, options.DisableTableStats, options.DisableConsistencyCheck = true, true, true
	options.CacheSize, options.MaxOpenFiles = salvageCacheSizeBytes, maxSalvageOpenFileCount
	options.EnsureDefaults()
	overlay.readerOptions = options.MakeReaderOptions()
	database, err := pebble.Open(r.directory, options)
	if err != nil {
		return err
	}
	for file := range database.DebugCurrentVersion().BlobFiles.All() {
		overlay.manifestNames = append(overlay.manifestNames, file.Physical.FileNum.String()+blobSuffix)
	}
	for _, table := range listTables(database) {
		overlay.manifestNames = append(overlay.manifestNames, table.name)
	}
	if err := database.Close(); err != nil {
		return err
	}
	r.overlay = overlay
	r.database, err = pebble.Open(r.directory, options)
	return err
}

// ensureOpen needs the mutex.
func (r *salvageReader) ensureOpen() error {
	if r.isClosed {
		return fs.ErrClosed
	} else if r.database == nil {
		return r.openDatabase()
	}
	return nil
}

// ScanDeleted implements SalvageReader.
func (r *salvageReader) ScanDeleted(keys kv.Range, visit func(key []byte)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.ensureOpen(); err != nil {
		return err
	}
	return r.database.ScanInternal(context.Background(), block.CategoryUnknown, keys.Lower, keys.Upper,
		func(key *pebble.InternalKey, _ pebble.LazyValue, _ pebble.IteratorLevel) error {
			if key.Kind() == pebble.InternalKeyKindDelete {
				visit(key.UserKey)
			}
			return nil
		}, nil, nil, nil, nil)
}

// ScanIntact implements SalvageReader.
func (r *salvageReader) ScanIntact(keys kv.Range, visit func(key, value []byte) bool) (kv.Ranges, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.ensureOpen(); err != nil {
		return nil, err
	}
	unread := kv.Range{Lower: keys.Upper, Upper: keys.Upper}
	gaps, err := r.scanValues(keys, func(key, value []byte) bool {
		continues := visit(key, value)
		if !continues {
			unread.Lower = bytes.Clone(key)
		}
		return continues
	})
	if err != nil {
		return nil, err
	}
	keys.Upper = unread.Lower
	for _, table := range listTables(r.database) {
		if table.bounds.Overlaps(keys) {
			condition, err := r.overlay.checkTable(r.fileSystem.PathJoin(r.directory, table.name))
			if err != nil {
				return nil, err
			}
			gaps = gaps.Add(condition.gaps.Intersect(table.bounds).Intersect(keys)...)
		}
	}
	return gaps.Add(unread), nil
}

// scanValues returns the keys whose values are in a damaged part of a blob file.
func (r *salvageReader) scanValues(keys kv.Range, visit func(key, value []byte) bool) (gaps kv.Ranges, err error) {
	for extendsGap := false; bytes.Compare(keys.Lower, keys.Upper) < 0; extendsGap = true {
		iterator, err := r.database.NewIter(&pebble.IterOptions{LowerBound: keys.Lower, UpperBound: keys.Upper})
		if err != nil {
			return nil, err
		}
		var key, value []byte
		for isValid := iterator.First(); isValid; isValid, extendsGap = iterator.Next(), false {
			key = append(key[:0], iterator.Key()...)
			if value, err = iterator.ValueAndErr(); err != nil || !visit(key, value) {
				break
			}
		}
		// Close returns the iterator's error.
		if closeError := iterator.Close(); !errors.Is(classifyFileError("", err), ErrCorrupt) {
			return gaps, errors.Join(err, closeError)
		}
		if keys.Lower = append(key, 0); extendsGap {
			gaps[len(gaps)-1].Upper = keys.Lower
		} else {
			gaps = append(gaps, kv.Range{Lower: key, Upper: keys.Lower})
		}
	}
	return gaps, nil
}

// Close waits for a scan in progress. Later scans fail.
func (r *salvageReader) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	database := r.database
	if r.isClosed, r.database = true, nil; database == nil {
		return nil
	}
	return database.Close()
}

// salvageOverlay replaces each damaged table by one in memory that has its readable entries.
type salvageOverlay struct {
	vfs.FS
	readerOptions sstable.ReaderOptions
	// manifestNames are listed even if their files are missing. Pebble opens no unlisted table, and panics on an unlisted blob file.
	manifestNames []string
	replacements  vfs.FS

	mutex  sync.Mutex
	tables map[string]tableCondition
}

type tableCondition struct {
	isReplaced bool
	// gaps has the keys for which the replacement may lack an entry.
	gaps kv.Ranges
}

// Lock implements vfs.FS. The data directory's lock covers the copy.
func (o *salvageOverlay) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// List implements vfs.FS.
func (o *salvageOverlay) List(directory string) ([]string, error) {
	names, err := o.FS.List(directory)
	return slices.Compact(slices.Sorted(slices.Values(append(names, o.manifestNames...)))), err
}

// Open implements vfs.FS.
func (o *salvageOverlay) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, tableSuffix) {
		if condition, err := o.checkTable(path); err != nil {
			return nil, err
		} else if condition.isReplaced {
			return o.replacements.Open(o.PathBase(path))
		}
	}
	return o.FS.Open(path, options...)
}

func (o *salvageOverlay) checkTable(path string) (tableCondition, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	condition, isChecked := o.tables[path]
	if isChecked {
		return condition, nil
	}
	err := classifyFileError(path, readTable(o.FS, path, o.readerOptions, (*sstable.Reader).ValidateBlockChecksums))
	if condition.isReplaced = errors.Is(err, ErrCorrupt); condition.isReplaced {
		condition.gaps, err = o.replaceTable(path)
	}
	if err == nil {
		o.tables[path] = condition
	}
	return condition, err
}

// allKeys includes every key of a store.
var allKeys = kv.Range{Upper: bytes.Repeat([]byte{0xff}, kv.ReplicaPrefixSizeBytes+1)}

func (o *salvageOverlay) replaceTable(path string) (gaps kv.Ranges, err error) {
	writeTable := func(addEntries func(sstable.RawWriter) error) error {
		file, err := o.replacements.Create(o.PathBase(path), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		writer := sstable.NewRawWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: pebble.FormatValueSeparation.MaxTableFormat()})
		return errors.Join(addEntries(writer), writer.Close())
	}
	err = readTable(o.FS, path, o.readerOptions, func(reader *sstable.Reader) error {
		return writeTable(func(writer sstable.RawWriter) (err error) {
			gaps, err = copyReadablePoints(reader, writer)
			if deletionError := classifyFileError(path, copyRangeDeletions(reader, writer)); !errors.Is(deletionError, ErrCorrupt) {
				return errors.Join(err, deletionError)
			}
			gaps = kv.Ranges{allKeys}
			return err
		})
	})
	if errors.Is(classifyFileError(path, err), ErrCorrupt) {
		return kv.Ranges{allKeys}, writeTable(func(sstable.RawWriter) error { return nil })
	}
	return gaps, err
}

// copyReadablePoints copies the entries before the first damaged block and after the last, and returns the keys between them.
func copyReadablePoints(reader *sstable.Reader, writer sstable.RawWriter) (gaps kv.Ranges, err error) {
	gap := allKeys
	// copyFrom reports whether it has reached the end of the table.
	copyFrom := func(lower []byte, onKey func(key []byte)) (bool, error) {
		var handle *blob.InlineHandle
		blobs := sstable.TableBlobContext{BlobHandleFn: captureBlobHandles(sstable.DebugHandlesBlobContext.BlobHandleFn, &handle)}
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, blobs)
		if err != nil {
			return false, err
		}
		for entry := iterator.SeekGE(lower, 0); entry != nil && err == nil; entry = iterator.Next() {
			if handle != nil {
				err, handle = writer.AddWithBlobHandle(entry.K, *handle, 0, false), nil
			} else if value, _, valueError := entry.Value(nil); valueError != nil {
				err = valueError
			} else {
				err = writer.Add(entry.K, value, false)
			}
			onKey(entry.K.UserKey)
		}
		readError := classifyFileError("", iterator.Close())
		if errors.Is(readError, ErrCorrupt) {
			return false, err
		}
		return true, errors.Join(err, readError)
	}
	if isComplete, err := copyFrom([]byte{}, func(key []byte) { gap.Lower = append(append(gap.Lower[:0], key...), 0) }); isComplete || err != nil {
		return nil, err
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	if err != nil {
		return nil, err
	}
	var firstTailKey []byte
	for entry := iterator.Last(); entry != nil; entry = iterator.Prev() {
		firstTailKey = append(firstTailKey[:0], entry.K.UserKey...)
	}
	_ = iterator.Close() // It has stopped at the damage. Any other error only widens the gap.
	if firstTailKey != nil {
		// A newer entry of that key may end the damaged block.
		gap.Upper = append(bytes.Clone(firstTailKey), 0)
		if isComplete, err := copyFrom(firstTailKey, func([]byte) {}); err != nil {
			return nil, err
		} else if !isComplete {
			gap.Upper = allKeys.Upper
		}
	}
	return kv.Ranges{gap}, nil
}

// captureBlobHandles stores each handle in target before it calls decode. Pebble does not export Value.
func captureBlobHandles[Value any](decode func(blob.InlineHandlePreface, []byte) Value, target **blob.InlineHandle) func(blob.InlineHandlePreface, []byte) Value {
	return func(preface blob.InlineHandlePreface, suffix []byte) Value {
		*target = &blob.InlineHandle{InlineHandlePreface: preface, HandleSuffix: blob.DecodeHandleSuffix(suffix)}
		return decode(preface, suffix)
	}
}

func copyRangeDeletions(reader *sstable.Reader, writer sstable.RawWriter) error {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		if err := writer.EncodeSpan(span.Clone()); err != nil {
			return err
		}
	}
	return err
}
