package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// A salvage copy is the store and the log as they were before an excision, which also removes the intact
// records within a damaged table's bounds. If the peers excise them too, no other copy remains.
const (
	salvageCopyPrefix      = "salvage-"
	partialSalvageCopyName = salvageCopyPrefix + "partial"
	manifestPrefix         = "MANIFEST-"
)

// createSalvageCopy durably creates "salvage-N". No flush or compaction may be in progress.
func (d *Disk) createSalvageCopy() error {
	fileSystem := d.options.FileSystem
	partialPath := fileSystem.PathJoin(d.directory, partialSalvageCopyName)
	if err := fileSystem.RemoveAll(partialPath); err != nil {
		return err
	}
	if err := d.linkStoreFiles(fileSystem.PathJoin(partialPath, storeName)); err != nil {
		return err
	}
	if err := wal.LinkSegments(fileSystem, d.getPath(logName), fileSystem.PathJoin(partialPath, logName)); err != nil {
		return err
	}
	existingNames, err := d.ListSalvageCopies()
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(existingNames, salvageCopyPrefix+strconv.Itoa(number)) {
		number++
	}
	target := fileSystem.PathJoin(d.directory, salvageCopyPrefix+strconv.Itoa(number))
	d.options.Logger.Warn("keeping a copy of the damaged store until every replica is ready", "target", target)
	if err := fileSystem.Rename(partialPath, target); err != nil {
		return err
	}
	return wal.SyncDirectory(fileSystem, d.directory)
}

func (d *Disk) linkStoreFiles(targetDirectory string) error {
	fileSystem := d.options.FileSystem
	if err := wal.CreateDirectory(fileSystem, targetDirectory); err != nil {
		return err
	}
	names, err := fileSystem.List(d.getPath(storeName))
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == lockName {
			continue
		}
		source := fileSystem.PathJoin(d.getPath(storeName), name)
		if err := linkStoreFile(fileSystem, source, fileSystem.PathJoin(targetDirectory, name)); err != nil {
			// Pebble deletes obsolete files in the background, and a damaged inode has no data to keep.
			if _, statError := fileSystem.Stat(source); !errors.Is(statError, fs.ErrNotExist) && !isMediaError(statError) {
				return err
			}
		}
	}
	return wal.SyncDirectory(fileSystem, targetDirectory)
}

// linkStoreFile copies a manifest, to which Pebble appends, and links any other file. On a
// file system without hard links it returns ErrCorrupt, so that Open archives the whole store.
func linkStoreFile(fileSystem vfs.FS, source, target string) error {
	if strings.HasPrefix(fileSystem.PathBase(source), manifestPrefix) {
		return classifyFileError(source, vfs.Copy(fileSystem, source, target))
	}
	err := fileSystem.Link(source, target)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EXDEV) {
		return fileError{source, fmt.Sprintf("cannot keep the file during a salvage: %v", err)}
	}
	return err
}

// ListSalvageCopies returns the names of the copies that Open has made of a damaged store.
func (d *Disk) ListSalvageCopies() ([]string, error) {
	names, err := d.options.FileSystem.List(d.directory)
	return slices.DeleteFunc(names, func(name string) bool {
		suffix, hasPrefix := strings.CutPrefix(name, salvageCopyPrefix)
		_, parseError := strconv.ParseUint(suffix, 10, 32)
		return !hasPrefix || parseError != nil && name != partialSalvageCopyName
	}), err
}

func (d *Disk) findSalvageCopies() error {
	if err := d.options.FileSystem.RemoveAll(d.options.FileSystem.PathJoin(d.directory, partialSalvageCopyName)); err != nil {
		d.options.Logger.Warn("could not remove an incomplete copy of the store", "error", err)
	}
	names, err := d.ListSalvageCopies()
	slices.SortFunc(names, func(left, right string) int { return cmp.Or(len(left)-len(right), cmp.Compare(left, right)) })
	for _, name := range names {
		if name != partialSalvageCopyName {
			d.Log.PreventSegmentReuse()
			d.salvageReaders = append(d.salvageReaders, d.newSalvageReader(name))
		}
	}
	return err
}

func (d *Disk) newSalvageReader(name string) *salvageReader {
	return &salvageReader{fileSystem: d.options.FileSystem, directory: d.options.FileSystem.PathJoin(d.directory, name, storeName), logger: d.options.Logger}
}

// ListSalvageReaders returns a reader for each salvage copy, from the oldest. They fail after RemoveSalvageCopies.
func (d *Disk) ListSalvageReaders() []SalvageReader { return convertReaders(d.salvageReaders) }

func convertReaders(sources []*salvageReader) (readers []SalvageReader) {
	for _, reader := range sources {
		readers = append(readers, reader)
	}
	return readers
}

func (d *Disk) closeSalvageReaders() (err error) {
	for _, reader := range slices.Concat(d.salvageReaders, d.corruptStoreReaders) {
		err = errors.Join(err, reader.Close())
	}
	return err
}

// ListSalvagedFileSizes returns the sizes of the copies' tables and blob files, by name.
func (d *Disk) ListSalvagedFileSizes() map[string]uint64 {
	sizes := map[string]uint64{}
	for _, reader := range d.salvageReaders {
		maps.Copy(sizes, d.listDataFileSizes(reader.directory))
	}
	return sizes
}

func (d *Disk) listDataFileSizes(directory string) map[string]uint64 {
	fileSystem, sizes := d.options.FileSystem, map[string]uint64{}
	names, _ := fileSystem.List(directory) // What a damaged copy cannot list has no known size.
	for _, name := range names {
		if info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name)); err == nil && (damageReport{FileName: name}).isOfDataFile() {
			sizes[name] = uint64(info.Size())
		}
	}
	return sizes
}

func sumSizes(sizes map[string]uint64) (totalBytes uint64) {
	for _, sizeBytes := range sizes {
		totalBytes += sizeBytes
	}
	return totalBytes
}

// SumObsoleteBytes returns the total of those sizes whose files the store has deleted.
func (d *Disk) SumObsoleteBytes(sizes map[string]uint64) (totalBytes uint64, err error) {
	obsolete := maps.Clone(sizes)
	names, err := d.options.FileSystem.List(d.getPath(storeName))
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		delete(obsolete, name)
	}
	return sumSizes(obsolete), nil
}

// RemoveSalvageCopies makes the store's writes durable, and then deletes the copies and ListCorruptStoreNames.
// Each of their records that the store lacks must be verified on a peer.
func (d *Disk) RemoveSalvageCopies() error {
	names, err := d.ListSalvageCopies()
	if err = errors.Join(err, d.Store.Flush(), d.closeSalvageReaders()); err != nil {
		return err
	}
	fileSystem := d.options.FileSystem
	partialPath := fileSystem.PathJoin(d.directory, partialSalvageCopyName)
	for _, name := range slices.DeleteFunc(append(names, d.corruptStoreNames...), func(name string) bool { return name == partialSalvageCopyName }) {
		// After a crash, a copy is whole or has the name that Open deletes.
		if err := fileSystem.RemoveAll(partialPath); err != nil {
			return err
		} else if err := fileSystem.Rename(fileSystem.PathJoin(d.directory, name), partialPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err := wal.SyncDirectory(fileSystem, d.directory); err != nil {
			return err
		}
	}
	return fileSystem.RemoveAll(partialPath)
}
