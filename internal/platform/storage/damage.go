package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1 panics when it finds that a blob file is missing, that its footer is
// damaged, or that a block is damaged while it rewrites the file. The checks here
// run first, and give it an error that lacks its own corruption mark.

const (
	blobSuffix  = ".blob"
	tableSuffix = ".sst"
	// errnoUnclean is Linux's EUCLEAN, which ext4 and XFS return for damaged metadata.
	errnoUnclean = syscall.Errno(117)
)

// isMediaError reports whether the device or the file system could not return stored data.
func isMediaError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.EBADMSG || errno == errnoUnclean
}

// classifyFileError takes an error from reading a file that must exist and be well-formed. Only
// an error of the environment, such as a missing permission or descriptor, is not corruption.
func classifyFileError(path string, err error) error {
	if _, isErrno := errors.AsType[syscall.Errno](err); err == nil || isErrno && !isMediaError(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileError{path, err.Error()}
}

// checkedFileSystem turns a failure to read stored data into ErrCorrupt.
type checkedFileSystem struct {
	vfs.FS
	failure *failure
}

// Unwrap implements vfs.FS.
func (c checkedFileSystem) Unwrap() vfs.FS { return c.FS }

// Open implements vfs.FS.
func (c checkedFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	isBlob := strings.HasSuffix(path, blobSuffix)
	if err == nil && isBlob {
		if err = readBlobFile(file, func(*blob.FileReader) error { return nil }); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	switch {
	case err == nil:
		return checkedFile{file, path, c.failure}, nil
	case isBlob || isMediaError(err):
		return nil, classifyFileError(path, err)
	}
	return nil, err
}

type checkedFile struct {
	vfs.File
	path    string
	failure *failure
}

func (f checkedFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	if isMediaError(err) {
		err = classifyFileError(f.path, err)
	}
	return count, err
}

// ReadAt reads nothing from a store that is known to be corrupt. Only tables and blob files
// are read at an offset, and within their recorded size, so their end is a truncation.
func (f checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.failure.getError(); errors.Is(err, ErrCorrupt) {
		return 0, fmt.Errorf("%w: %s was not read", ErrCorrupt, f.path)
	}
	count, err := f.File.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) && count == len(buffer) {
		return count, nil
	}
	return count, classifyFileError(f.path, err)
}

// readBlobFile verifies the footer of file and calls read. It leaves file open.
func readBlobFile(file vfs.File, read func(*blob.FileReader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	return read(reader)
}

// verifyBlobFile verifies the checksum of every block.
func verifyBlobFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err == nil {
		err = errors.Join(readBlobFile(file, verifyBlobBlocks), file.Close())
	}
	return classifyFileError(path, err)
}

// verifyBlobBlocks decodes the index of blob.FileFormatV1, whose own decoder is not exported.
func verifyBlobBlocks(reader *blob.FileReader) error {
	const customHeaderSizeBytes, offsetColumn = 4, 1
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	decoder := colblk.DecodeBlock(index.BlockData(), customHeaderSizeBytes)
	offsets := colblk.DecodeColumn(&decoder, offsetColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

func getBlobPath(fileSystem vfs.FS, directory string, fileNumber fmt.Stringer) string {
	return fileSystem.PathJoin(directory, fileNumber.String()+blobSuffix)
}

// checkBlobFileSizes compares the blob files with the manifest, as pebble.Open does for tables.
// It opens the store read-only, because a compaction could reach a missing file first.
func checkBlobFileSizes(directory string, options *pebble.Options) error {
	options = options.Clone()
	options.ReadOnly = true
	if _, err := options.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	database, err := pebble.Open(directory, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for file := range database.DebugCurrentVersion().BlobFiles.All() {
		if err := checkFileSize(options.FS, getBlobPath(options.FS, directory, file.Physical.FileNum), file.Physical.Size); err != nil {
			return errors.Join(err, database.Close())
		}
	}
	return database.Close()
}

func checkFileSize(fileSystem vfs.FS, path string, expectedBytes uint64) error {
	information, err := fileSystem.Stat(path)
	if err == nil && uint64(information.Size()) != expectedBytes {
		err = fmt.Errorf("size_bytes=%d, but the manifest has %d", information.Size(), expectedBytes)
	}
	return classifyFileError(path, err)
}
