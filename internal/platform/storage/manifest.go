package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest is a sequence of blocks, and each record is one or more chunks, none of which crosses a block boundary.
// A chunk's header has its masked checksum (4 bytes), its length (2) and its type (1).
const (
	manifestBlockSizeBytes = 32 << 10
	chunkHeaderSizeBytes   = 7
	chunkChecksumMask      = 0xa282ead8
	chunkTypeFull          = 1
	chunkTypeFirst         = 2
	chunkTypeLast          = 4
)

var chunkChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// checkManifest returns ErrCorrupt if a record starts after an invalid chunk of the current manifest. Pebble treats
// any invalid chunk as a torn write, and opens the state before it. It syncs each record, so only the last can be torn.
// Its record.Reader cannot make this check: it has no way to continue after an invalid chunk.
func checkManifest(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !description.Exists {
		return nil
	} else if err != nil {
		return err
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	contents, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	invalidOffset := findInvalidChunk(contents)
	for offset := invalidOffset + 1; offset < len(contents); offset++ {
		if chunkType, _ := parseChunk(contents, offset); chunkType == chunkTypeFull || chunkType == chunkTypeFirst {
			return fmt.Errorf("%w: %s has an invalid chunk at offset=%d, and a valid record at offset=%d", ErrCorrupt, description.ManifestFilename, invalidOffset, offset)
		}
	}
	return nil
}

// findInvalidChunk returns the offset at which the valid chunks of contents end.
func findInvalidChunk(contents []byte) (offset int) {
	for {
		if remainingBytes := manifestBlockSizeBytes - offset%manifestBlockSizeBytes; remainingBytes < chunkHeaderSizeBytes {
			offset += remainingBytes
		}
		chunkType, endOffset := parseChunk(contents, offset)
		if chunkType == 0 {
			return offset
		}
		offset = endOffset
	}
}

// parseChunk returns a chunkType of 0 if no valid chunk starts at offset.
func parseChunk(contents []byte, offset int) (chunkType byte, endOffset int) {
	if offset+chunkHeaderSizeBytes > len(contents) {
		return 0, 0
	}
	header := contents[offset:]
	chunkType, endOffset = header[6], offset+chunkHeaderSizeBytes+int(binary.LittleEndian.Uint16(header[4:]))
	if chunkType < chunkTypeFull || chunkType > chunkTypeLast || endOffset > len(contents) {
		return 0, 0
	}
	checksum := crc32.Checksum(contents[offset+6:endOffset], chunkChecksumTable)
	if bits.RotateLeft32(checksum, -15)+chunkChecksumMask != binary.LittleEndian.Uint32(header) {
		return 0, 0
	}
	return chunkType, endOffset
}
