package storage

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteSizeBytes lets the page cache use large folios. Pebble's own writes have 4 KiB, or one block.
const tableWriteSizeBytes = 256 << 10

// Create implements vfs.FS.
func (c checkedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, tableSuffix) && !strings.HasSuffix(path, blobSuffix) {
		return file, err
	}
	return bufferedFile{file, bufio.NewWriterSize(file, tableWriteSizeBytes)}, nil
}

// bufferedFile is a table or blob file, which Pebble writes in order, and syncs and closes before it reads it.
// SyncTo promises no durability, so it does not flush.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f bufferedFile) Sync() error     { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error    { return errors.Join(f.writer.Flush(), f.File.Close()) }
