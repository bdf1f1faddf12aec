package storage

import (
	"errors"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

const (
	corruptStorePrefix = "corrupt-"
	// rebuildMarkerName is a file in each "corrupt-N" whose rebuild is unfinished. Only the operator deletes any other.
	rebuildMarkerName = "REBUILDING"
)

func (d *Disk) archiveCorruptStore(cause, salvageError error) error {
	fileSystem := d.options.FileSystem
	for number := 1; ; number++ {
		target := fileSystem.PathJoin(d.directory, corruptStorePrefix+strconv.Itoa(number))
		if _, err := fileSystem.Stat(target); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		d.options.Logger.Error("setting corrupt data aside; replicas will be rebuilt from peers", "target", target, "error", cause, "salvage_error", salvageError)
		if err := d.createRebuildMarker(); err != nil {
			d.options.Logger.Warn("the rebuild cannot free the disk space of the corrupt data", "target", target, "error", err)
		}
		if err := fileSystem.Rename(fileSystem.PathJoin(d.directory, replicasName), target); err != nil {
			return err
		}
		return wal.SyncDirectory(fileSystem, d.directory)
	}
}

func (d *Disk) createRebuildMarker() error {
	file, err := d.options.FileSystem.Create(d.getPath(rebuildMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), wal.SyncDirectory(d.options.FileSystem, d.getPath("")))
}

func (d *Disk) findCorruptStores() error {
	fileSystem := d.options.FileSystem
	names, err := fileSystem.List(d.directory)
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, corruptStorePrefix)
		if _, parseError := strconv.ParseUint(suffix, 10, 32); !hasPrefix || parseError != nil {
			continue
		}
		if _, err := fileSystem.Stat(fileSystem.PathJoin(d.directory, name, rebuildMarkerName)); err == nil {
			d.corruptStoreNames, d.corruptStoreReaders = append(d.corruptStoreNames, name), append(d.corruptStoreReaders, d.newSalvageReader(name))
		}
	}
	return err
}

// ListCorruptStoreNames returns the "corrupt-N" directories of an unfinished rebuild, which RemoveSalvageCopies would delete.
func (d *Disk) ListCorruptStoreNames() []string { return d.corruptStoreNames }

// SumCorruptStoreBytes returns the size of the tables and blob files in ListCorruptStoreNames.
func (d *Disk) SumCorruptStoreBytes() (totalBytes uint64) {
	for _, reader := range d.corruptStoreReaders {
		totalBytes += sumSizes(d.listDataFileSizes(reader.directory))
	}
	return totalBytes
}

// GetStoreSizeBytes returns the size of the tables and blob files in use.
func (d *Disk) GetStoreSizeBytes() uint64 {
	metrics := d.store.database.Metrics()
	return metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize
}

// FinishRebuild leaves the directories of ListCorruptStoreNames to the operator.
func (d *Disk) FinishRebuild() error {
	fileSystem := d.options.FileSystem
	for _, name := range d.corruptStoreNames {
		directory := fileSystem.PathJoin(d.directory, name)
		// The operator may have moved the directory.
		if err := fileSystem.Remove(fileSystem.PathJoin(directory, rebuildMarkerName)); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err := errors.Join(err, wal.SyncDirectory(fileSystem, directory)); err != nil {
			return err
		}
	}
	d.corruptStoreNames = nil
	return nil
}
