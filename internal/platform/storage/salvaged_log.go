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
	for _, copied := range d.ListStoreCopies() {
		batches, err := copied.ReadLog()
		if err != nil {
			return nil, err
		}
		logs = append(logs, batches)
	}
	return logs, nil
}

// StoreCopy is a "salvage-N", or the "corrupt-N" of an unfinished rebuild.
type StoreCopy struct {
	Store   SalvageReader
	ReadLog func() ([]wal.Batch, error)
	// HasOwner reports whether RecordOwner had named owner in the copied directory. It is false for a "salvage-N".
	HasOwner func(owner string) bool
}

// ListStoreCopies returns the directories that RemoveSalvageCopies would delete.
func (d *Disk) ListStoreCopies() (copies []StoreCopy) {
	fileSystem := d.options.FileSystem
	for _, reader := range slices.Concat(d.salvageReaders, d.corruptStoreReaders) {
		directory := fileSystem.PathDir(reader.directory)
		copies = append(copies, StoreCopy{
			Store: reader,
			ReadLog: func() ([]wal.Batch, error) {
				batches, err := wal.ReadBatches(fileSystem, fileSystem.PathJoin(directory, logName))
				if err != nil {
					return nil, fmt.Errorf("read the log in %s: %w", directory, err)
				}
				return batches, nil
			},
			HasOwner: func(owner string) bool {
				_, err := fileSystem.Stat(fileSystem.PathJoin(directory, ownerPrefix+owner))
				return err == nil
			},
		})
	}
	return copies
}

// GetRebuildPath returns a directory for temporary stores, which need not exist.
func (d *Disk) GetRebuildPath() string {
	return d.options.FileSystem.PathJoin(d.directory, rebuildDirectoryName)
}
