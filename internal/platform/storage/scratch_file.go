package storage

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/economy/chainindex"
)

const (
	// The file takes at most 1/scratchDivisor of the space that would otherwise be free above scratchReserveBytes.
	scratchDivisor = 4
	// With less free space the file is discarded, well before the node refuses writes.
	scratchReserveBytes = 2 << 30
	// maxScratchSizeBytes costs 64 MiB of memory for the indexes' buckets.
	maxScratchSizeBytes = 16 << 30
)

// ScratchFile is the chainindex.Scratch of a node. It is one unlinked file, so a crash leaves nothing behind. Its extents
// are reused, because allocating and freeing page cache costs more than overwriting it, and can stall a virtual machine.
type ScratchFile struct {
	fileSystem vfs.FS
	path       string

	// mutex is not held during I/O. An operation on a discarded file fails.
	mutex sync.Mutex
	// file is nil until the first write.
	file vfs.File
	// An extent is the file's generation in its high 32 bits, and an index.
	generation                  uint64
	extentCount, maxExtentCount uint64
	freeIndexes                 []uint64
}

// SetFreeSpace limits the file by the free space of its file system. Nothing can be written before the first call.
func (s *ScratchFile) SetFreeSpace(freeBytes uint64) error {
	s.mutex.Lock()
	if freeBytes >= scratchReserveBytes {
		defer s.mutex.Unlock()
		usableBytes := freeBytes - scratchReserveBytes + s.extentCount*chainindex.ExtentSizeBytes
		s.maxExtentCount = min(usableBytes/scratchDivisor, maxScratchSizeBytes) / chainindex.ExtentSizeBytes
		return nil
	}
	discarded := s.file
	s.file, s.generation, s.extentCount, s.maxExtentCount, s.freeIndexes = nil, s.generation+1, 0, 0, nil
	s.mutex.Unlock()
	if discarded == nil {
		return nil
	}
	return discarded.Close()
}

func (s *ScratchFile) allocateExtent() (file vfs.File, extent uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.freeIndexes) - 1; last >= 0 {
		extent, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
		return s.file, s.generation<<32 | extent, nil
	}
	if s.extentCount >= s.maxExtentCount {
		return nil, 0, fmt.Errorf("the scratch file has reached its limit of extent_count=%d", s.maxExtentCount)
	}
	if s.file == nil {
		if file, err = s.fileSystem.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption); err != nil {
			return nil, 0, err
		}
		if err := s.fileSystem.Remove(s.path); err != nil {
			return nil, 0, errors.Join(err, file.Close())
		}
		s.file = file
	}
	s.extentCount++
	return s.file, s.generation<<32 | (s.extentCount - 1), nil
}

func getExtentOffset(extent uint64) int64 { return int64(uint32(extent)) * chainindex.ExtentSizeBytes }

// WriteExtent implements chainindex.Scratch.
func (s *ScratchFile) WriteExtent(data []byte) (uint64, error) {
	file, extent, err := s.allocateExtent()
	if err != nil {
		return 0, err
	}
	if _, err = file.WriteAt(data, getExtentOffset(extent)); err == nil {
		// Otherwise the kernel would write half a minute of extents at once, ahead of the log's syncs.
		err = startWriteback(file, getExtentOffset(extent), int64(len(data)))
	}
	if err != nil {
		s.FreeExtent(extent)
		return 0, err
	}
	return extent, nil
}

// ReadExtent implements chainindex.Scratch.
func (s *ScratchFile) ReadExtent(extent uint64, offset int, buffer []byte) error {
	s.mutex.Lock()
	file, generation := s.file, s.generation
	s.mutex.Unlock()
	if extent>>32 != generation {
		return fmt.Errorf("extent=%#x is in a discarded scratch file", extent)
	}
	_, err := file.ReadAt(buffer, getExtentOffset(extent)+int64(offset))
	return err
}

// FreeExtent implements chainindex.Scratch.
func (s *ScratchFile) FreeExtent(extent uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if extent>>32 == s.generation {
		s.freeIndexes = append(s.freeIndexes, uint64(uint32(extent)))
	}
}
