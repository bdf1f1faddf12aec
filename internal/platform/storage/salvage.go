package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

var (
	// nodeKeys has the records that belong to no replica.
	nodeKeys = kv.NewPrefixRange(make([]byte, kv.ReplicaPrefixSizeBytes)...)
	// LostRangesKey holds the ranges that Open has removed from the store because a
	// file was damaged. The store's user must make up for them, and then delete it.
	LostRangesKey = append(slices.Clone(nodeKeys.Lower), 0, 'L')
)

// LoadLostRanges reads LostRangesKey.
func LoadLostRanges(store kv.Reader) (kv.Ranges, error) {
	value, err := store.Get(LostRangesKey)
	if value == nil {
		return nil, err
	}
	decoder := wire.NewDecoder(value)
	lost := kv.ReadRanges(&decoder)
	return lost, decoder.Err()
}

// fileError is ErrCorrupt with the file that is damaged.
type fileError struct{ path, detail string }

func (e fileError) Error() string { return fmt.Sprintf("%s: %s: %s", ErrCorrupt, e.path, e.detail) }

func (fileError) Unwrap() error { return ErrCorrupt }

// valueError is ErrCorrupt with the key whose value is damaged, for which Pebble names no file.
type valueError struct {
	key    []byte
	detail string
}

func (e valueError) Error() string {
	return fmt.Sprintf("%s: value of key=%x: %s", ErrCorrupt, e.key, e.detail)
}

func (valueError) Unwrap() error { return ErrCorrupt }

// damageReport is the contents of the corruption marker. At most one field is set.
type damageReport struct {
	FileName string `json:"file_name,omitempty"`
	Key      []byte `json:"key,omitempty"`
}

func (d *Disk) describeDamage(cause error) (report damageReport) {
	if damaged, hasFile := errors.AsType[fileError](cause); hasFile {
		report.FileName = d.options.FileSystem.PathBase(damaged.path)
	} else if damaged, hasKey := errors.AsType[valueError](cause); hasKey {
		report.Key = damaged.key
	}
	return report
}

func (r damageReport) isOfDataFile() bool {
	return len(r.Key) > 0 || strings.HasSuffix(r.FileName, tableSuffix) || strings.HasSuffix(r.FileName, blobSuffix)
}

// salvageStore removes the keys that damaged tables and blob files may hold. It returns
// ErrCorrupt if the damage is of another kind, or if the directory's version has no LostRangesKey.
func (d *Disk) salvageStore() error {
	quiet := &Disk{options: Options{FileSystem: d.options.FileSystem}, directory: d.directory}
	failure := &failure{disk: quiet, occurred: make(chan struct{})}
	fileSystem, markerPath := checkedFileSystem{d.options.FileSystem, failure}, d.getPath(corruptionMarkerName)
	marker, err := wal.ReadFile(fileSystem, markerPath)
	hasMarker := !errors.Is(err, fs.ErrNotExist)
	if hasMarker && err != nil {
		return err
	}
	log, err := wal.Open(fileSystem, d.getPath(logName), d.options.Log)
	if err != nil {
		return err
	}
	var report damageReport
	if err := log.Close(); err != nil {
		return err
	} else if err := checkLostRangeSupport(log.GetVersion()); err != nil {
		return err
	} else if hasMarker && (json.Unmarshal(marker, &report) != nil || !report.isOfDataFile()) {
		return fmt.Errorf("%w: damage_report=%q names no table, blob file or key", ErrCorrupt, marker)
	}
	options := newPebbleOptions(fileSystem, d.getPath(storeName), d.options.Logger, failure)
	// Nothing may read the damaged files.
	options.DisableAutomaticCompactions, options.DisableTableStats, options.DisableConsistencyCheck, options.ErrorIfNotExists = true, true, true, true
	options.TargetByteDeletionRate = 0 // The node serves nothing meanwhile.
	store, err := openPebbleWith(d.getPath(storeName), options, failure)
	if err != nil {
		return classifyOpenError(err)
	}
	if err := errors.Join(d.exciseDamagedFiles(store, report), store.Close()); err != nil || !hasMarker {
		return classifyOpenError(err)
	}
	if err := fileSystem.Remove(markerPath); err != nil {
		return err
	}
	return wal.SyncDirectory(fileSystem, d.getPath(""))
}

// exciseDamagedFiles keeps a salvage copy and records the loss first, so that a crash cannot hide it.
func (d *Disk) exciseDamagedFiles(store *pebbleStore, report damageReport) error {
	damaged, err := d.listDamagedRanges(store, report)
	if err != nil {
		return err
	} else if len(damaged) == 0 {
		// An earlier run may have removed the file. A value that still fails has no known cause.
		if len(report.Key) > 0 {
			_, err = store.Get(report.Key)
		}
		return err
	}
	if slices.ContainsFunc(damaged, nodeKeys.Overlaps) {
		return fmt.Errorf("%w: a damaged table may have the node's own records", ErrCorrupt)
	}
	if err := d.createSalvageCopy(); err != nil {
		return err
	}
	d.options.Logger.Error("removing damaged store files; their records will be copied from peers", "range_count", len(damaged))
	lost, err := LoadLostRanges(store)
	if err != nil {
		return err
	}
	batch := &kv.Batch{}
	batch.Set(LostRangesKey, lost.Add(damaged...).AppendTo(nil))
	if err := store.Write(nil, batch); err != nil {
		return err
	}
	err = store.Flush()
	for _, keys := range damaged {
		if err == nil {
			err = store.ExciseRange(keys)
		}
	}
	return err
}

// Exciser is a Store that can free the disk space of a range without waiting for a compaction.
type Exciser interface {
	// ExciseRange durably deletes keys, possibly before earlier writes are durable.
	ExciseRange(keys kv.Range) error
}

// ExciseRange implements Exciser.
func (s *pebbleStore) ExciseRange(keys kv.Range) error {
	defer s.iterators.discardIterators()
	return s.checkError(s.database.Excise(context.Background(), pebble.KeyRange{Start: keys.Lower, End: keys.Upper}))
}

// tableDescription is a table of the manifest. After an excision, several may share one file.
type tableDescription struct {
	bounds    kv.Range
	name      string
	sizeBytes uint64
	blobs     []uint64
}

func listTables(database *pebble.DB) (tables []tableDescription) {
	for _, level := range database.DebugCurrentVersion().Levels {
		for table := range level.All() {
			var blobs []uint64
			for _, reference := range table.BlobReferences {
				blobs = append(blobs, uint64(reference.FileID))
			}
			bounds := kv.Range{Lower: bytes.Clone(table.Smallest().UserKey), Upper: append(bytes.Clone(table.Largest().UserKey), 0)}
			tables = append(tables, tableDescription{bounds, table.TableBacking.DiskFileNum.String() + tableSuffix, table.TableBacking.Size, blobs})
		}
	}
	return tables
}

// listDamagedRanges returns the bounds of the tables that need the reported file, or a
// file that is missing or has the wrong size, and of the damaged tables that overlap those.
func (d *Disk) listDamagedRanges(store *pebbleStore, report damageReport) (damaged kv.Ranges, err error) {
	fileSystem := d.options.FileSystem
	hasFailed := func(checkError error) bool {
		if !errors.Is(checkError, ErrCorrupt) {
			err = errors.Join(err, checkError)
		}
		return checkError != nil
	}
	isDamaged := func(name string, sizeBytes uint64) bool {
		return hasFailed(checkFileSize(fileSystem, fileSystem.PathJoin(d.getPath(storeName), name), sizeBytes)) || name == report.FileName
	}
	tables := listTables(store.database)
	// suspectedBlobs are those that may have the value of report.Key.
	damagedBlobs, suspectedBlobs := map[uint64]bool{}, map[uint64]bool{}
	for _, table := range tables {
		for _, id := range table.blobs {
			suspectedBlobs[id] = suspectedBlobs[id] || kv.Ranges{table.bounds}.Contains(report.Key)
		}
	}
	for file := range store.database.DebugCurrentVersion().BlobFiles.All() {
		id, name := uint64(file.FileID), file.Physical.FileNum.String()+blobSuffix
		damagedBlobs[id] = isDamaged(name, file.Physical.Size) ||
			suspectedBlobs[id] && errors.Is(verifyBlobFile(fileSystem, fileSystem.PathJoin(d.getPath(storeName), name)), ErrCorrupt)
	}
	for _, table := range tables {
		if isDamaged(table.name, table.sizeBytes) || slices.ContainsFunc(table.blobs, func(id uint64) bool { return damagedBlobs[id] }) {
			damaged = damaged.Add(table.bounds)
		}
	}
	// An excision reads each table that it removes a part of, and fails on damage there.
	isDivided := func(table tableDescription) bool {
		return slices.ContainsFunc(damaged, table.bounds.Overlaps) && len(kv.Ranges{table.bounds}.Subtract(damaged...)) > 0
	}
	for index := slices.IndexFunc(tables, isDivided); index >= 0; index = slices.IndexFunc(tables, isDivided) {
		if table := tables[index]; hasFailed(classifyFileError(table.name, d.verifyTable(store, table.name))) {
			damaged = damaged.Add(table.bounds)
		}
		tables = slices.Delete(tables, index, index+1)
	}
	return damaged, err
}
