package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// SpaceEstimate is a measurement of the file system that follows the store's later writes. It is safe for concurrent use.
type SpaceEstimate struct {
	vfs.DiskUsage
	store *pebbleStore
	// flushedBytes is at most the part of pebbleStore.writtenBytes that DiskUsage includes.
	flushedBytes uint64
}

// EstimateSpace reads the size and the free space of the directory's file system.
func (d *Disk) EstimateSpace() (*SpaceEstimate, error) {
	writtenBytes := d.store.writtenBytes.Load()
	flushedBytes := writtenBytes - min(writtenBytes, d.store.database.Metrics().MemTable.Size)
	usage, err := d.options.FileSystem.GetDiskUsage(d.directory)
	return &SpaceEstimate{usage, d.store, flushedBytes}, err
}

// GetRemainingBytes returns the free space after a flush of all writes so far. It performs no I/O.
func (e *SpaceEstimate) GetRemainingBytes() uint64 {
	return e.AvailBytes - min(e.AvailBytes, e.store.writtenBytes.Load()-e.flushedBytes)
}
