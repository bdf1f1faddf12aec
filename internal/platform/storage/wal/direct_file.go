package wal

import (
	"errors"
	"io"
	"os"
	"unsafe"
)

const (
	// blockSizeBytes is the alignment of direct I/O.
	blockSizeBytes           = 4096
	minDirectBufferSizeBytes = 256 << 10
)

// directFile appends to a file durably in one system call, without the page cache. Like the page
// cache, it writes whole blocks: the last one's earlier bytes again, and zeros after the new ones.
type directFile struct {
	file *os.File
	// buffer is aligned, and has the file's bytes from offset on, which is aligned too.
	buffer []byte
	offset int64
}

// openDirectFile prepares to append after the first length bytes of a file. It fails if the file system has no direct I/O.
func openDirectFile(path string, length int) (*directFile, error) {
	file, err := openDirect(path)
	if err != nil {
		return nil, err
	}
	tailSizeBytes := length % blockSizeBytes
	f := &directFile{file: file, buffer: allocateAligned(minDirectBufferSizeBytes)[:tailSizeBytes], offset: int64(length - tailSizeBytes)}
	// The read also shows whether the file system accepts the alignment.
	count, err := file.ReadAt(f.buffer[:blockSizeBytes], f.offset)
	if count < tailSizeBytes || count == 0 && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

func allocateAligned(capacity int) []byte {
	buffer := make([]byte, capacity+blockSizeBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%blockSizeBytes:][:0:capacity]
}

// appendData returns once data is durable. It must not be called again after a failure.
func (f *directFile) appendData(data []byte) error {
	end := len(f.buffer) + len(data)
	paddedEnd := (end + blockSizeBytes - 1) / blockSizeBytes * blockSizeBytes
	if paddedEnd > cap(f.buffer) {
		f.buffer = append(allocateAligned(max(paddedEnd, 2*cap(f.buffer))), f.buffer...)
	}
	blocks := append(f.buffer, data...)[:paddedEnd]
	clear(blocks[end:])
	_, err := f.file.WriteAt(blocks, f.offset)
	tailStart := end - end%blockSizeBytes
	f.buffer, f.offset = append(blocks[:0], blocks[tailStart:end]...), f.offset+int64(tailStart)
	return err
}

func (f *directFile) close() error { return f.file.Close() }
