package storage

import (
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// rebuildDirectoryName holds the temporary stores of a repair from the archive.
const rebuildDirectoryName = "rebuilding"

// ReadSalvagedLogs returns the log of each "salvage-N", and of each "corrupt-N" of an unfinished rebuild.
// It fails if one is unreadable, because the others may then be old.
func (d *Disk) ReadSalvagedLogs() (logs [][]wal.Batch, err error) {
	fileSystem := d.options.FileSystem
	for _, reader := range slices.Concat(d.salvageReaders, d.corruptStoreReaders) {
		directory := fileSystem.PathJoin(fileSystem.PathDir(reader.directory), logName)
		batches, err := wal.ReadBatches(fileSystem, directory)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", directory, err)
		}
		logs = append(logs, batches)
	}
	return logs, nil
}

// GetRebuildPath returns a directory for temporary stores, which need not exist.
func (d *Disk) GetRebuildPath() string {
	return d.options.FileSystem.PathJoin(d.directory, rebuildDirectoryName)
}
