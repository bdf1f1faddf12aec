// Package history records what clients sent and received, so that a checker
// can derive the expected state without trusting the servers.
//
// A history is a sequence of self-contained, compressed, checksummed blocks,
// each with its format version. Concatenating two histories merges them.
// Recording retains no request or response, so its memory is constant.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
)

// FormatVersion is the version of the blocks that this package writes.
const FormatVersion = 1

const (
	blockMagic = "SRH"
	// A header is the magic, version, kind, payload length and payload CRC.
	blockHeaderSizeBytes = len(blockMagic) + 1 + 1 + 4 + 4
	// targetBlockSizeBytes is the uncompressed size at which a block is written.
	targetBlockSizeBytes = 128 << 10
	// maxBlockSizeBytes bounds the allocation that a damaged header can cause.
	maxBlockSizeBytes = 64 << 20
)

// blockKind is the type of all records in a block. A reader skips the kinds
// that it does not need without decompressing them.
type blockKind uint8

const (
	kindEvent blockKind = iota
	kindFirstWrite
	kindRepeatedWrite
	kindRead
	kindInitialPlayer
	kindInitialObject
	kindFinalPlayer
	kindFinalObject
	blockKindCount
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// appendBlock appends records to buffer as one block.
func appendBlock(buffer []byte, kind blockKind, records []byte) []byte {
	buffer = slices.Grow(buffer, blockHeaderSizeBytes+s2.MaxEncodedLen(len(records)))
	payloadOffset := len(buffer) + blockHeaderSizeBytes
	payload := s2.EncodeSnappy(buffer[payloadOffset:cap(buffer)], records)
	buffer = append(append(buffer, blockMagic...), FormatVersion, byte(kind))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(payload, checksumTable))
	return buffer[:payloadOffset+len(payload)]
}

// block locates one block in a history.
type block struct {
	offset   int64
	length   uint32
	checksum uint32
	kind     blockKind
}

// listBlocks reads every block header of a history of sizeBytes bytes.
func listBlocks(source io.ReaderAt, sizeBytes int64) ([]block, error) {
	var blocks []block
	var header [blockHeaderSizeBytes]byte
	for offset := int64(0); offset < sizeBytes; {
		if _, err := source.ReadAt(header[:], offset); err != nil {
			return nil, fmt.Errorf("read block header at offset %d: %w", offset, err)
		}
		if string(header[:len(blockMagic)]) != blockMagic {
			return nil, fmt.Errorf("no history block at offset %d: magic is %q, expected %q", offset, header[:len(blockMagic)], blockMagic)
		}
		fields := header[len(blockMagic):]
		if fields[0] != FormatVersion {
			return nil, fmt.Errorf("block at offset %d has format version %d, expected %d", offset, fields[0], FormatVersion)
		}
		next := block{
			offset:   offset + int64(blockHeaderSizeBytes),
			kind:     blockKind(fields[1]),
			length:   binary.LittleEndian.Uint32(fields[2:]),
			checksum: binary.LittleEndian.Uint32(fields[6:]),
		}
		end := next.offset + int64(next.length)
		if next.kind >= blockKindCount || next.length > maxBlockSizeBytes || end > sizeBytes {
			return nil, fmt.Errorf("block at offset %d is truncated or damaged: kind=%d length=%d", offset, next.kind, next.length)
		}
		blocks, offset = append(blocks, next), end
	}
	return blocks, nil
}

// blockBuffers is the memory that one goroutine reuses between blocks.
type blockBuffers struct{ payload, records []byte }

func (b *blockBuffers) readRecords(source io.ReaderAt, location block) ([]byte, error) {
	b.payload = slices.Grow(b.payload[:0], int(location.length))[:location.length]
	if length, err := source.ReadAt(b.payload, location.offset); length < len(b.payload) {
		return nil, err
	}
	if crc32.Checksum(b.payload, checksumTable) != location.checksum {
		return nil, errors.New("checksum mismatch")
	}
	length, err := s2.DecodedLen(b.payload)
	if err != nil {
		return nil, err
	}
	if length > maxBlockSizeBytes {
		return nil, fmt.Errorf("decoded length %d exceeds %d", length, maxBlockSizeBytes)
	}
	b.records, err = s2.Decode(b.records[:cap(b.records)], b.payload)
	return b.records, err
}

// scanBlocks calls visit with the records of each block of the given kind,
// from workerCount goroutines. With one worker the order is the file's.
func scanBlocks(source io.ReaderAt, blocks []block, kind blockKind, workerCount int, visit func(workerIndex int, records []byte) error) error {
	var mutex sync.Mutex
	takeBlock := func() (block, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		index := slices.IndexFunc(blocks, func(candidate block) bool { return candidate.kind == kind })
		if index < 0 {
			blocks = nil
			return block{}, false
		}
		next := blocks[index]
		blocks = blocks[index+1:]
		return next, true
	}
	var group errgroup.Group
	for workerIndex := range workerCount {
		group.Go(func() error {
			var buffers blockBuffers
			for location, found := takeBlock(); found; location, found = takeBlock() {
				records, err := buffers.readRecords(source, location)
				if err == nil {
					err = visit(workerIndex, records)
				}
				if err != nil {
					return fmt.Errorf("block at offset %d: %w", location.offset, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
