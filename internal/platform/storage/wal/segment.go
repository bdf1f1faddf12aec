package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/sulvane/sunreach/internal/base/format"
)

// A segment is a header followed by batches. All integers are little-endian.
//
//	header: magic[8] version[4] number[8] salt[8] previousLength[8] checksum[4]
//	batch:  salt[8] checksum[4] length[4] payload[length]
//
// The salt is random for each use of a file, so neither the old contents of a
// recycled file nor a payload can be mistaken for a batch. Later format
// versions must keep the positions of magic, version and the header checksum.
const (
	segmentMagic           = "SUNRWAL\n"
	segmentHeaderSizeBytes = 40
	saltSizeBytes          = 8
	batchHeaderSizeBytes   = saltSizeBytes + 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type segmentHeader struct {
	version format.Version
	number  uint64
	salt    [saltSizeBytes]byte
	// previousLength is the number of synced bytes in the preceding segment.
	previousLength int
}

func (h segmentHeader) encode() []byte {
	buffer := binary.LittleEndian.AppendUint32([]byte(segmentMagic), uint32(h.version))
	buffer = append(binary.LittleEndian.AppendUint64(buffer, h.number), h.salt[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.previousLength))
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer, checksumTable))
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	const checksumOffset = segmentHeaderSizeBytes - 4
	if len(data) < segmentHeaderSizeBytes || !bytes.HasPrefix(data, []byte(segmentMagic)) ||
		crc32.Checksum(data[:checksumOffset], checksumTable) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	version := binary.LittleEndian.Uint32(data[8:])
	if version > uint32(format.Latest) {
		return segmentHeader{}, fmt.Errorf("%w: format_version=%d, but this binary reads up to format_version=%d; run a newer binary",
			ErrNewerFormat, version, format.Latest)
	}
	return segmentHeader{
		version:        format.Version(version),
		number:         binary.LittleEndian.Uint64(data[12:]),
		salt:           [saltSizeBytes]byte(data[20:]),
		previousLength: int(binary.LittleEndian.Uint64(data[28:])),
	}, nil
}

// appendBatch appends the stored form of payload to buffer.
func (h segmentHeader) appendBatch(buffer, payload []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, h.salt[:]...), 0, 0, 0, 0)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
	binary.LittleEndian.PutUint32(buffer[start+saltSizeBytes:], crc32.Checksum(buffer[start+saltSizeBytes+4:], checksumTable))
	return buffer
}

// segmentContents is the valid prefix of a segment file.
type segmentContents struct {
	header   segmentHeader
	payloads [][]byte
	length   int
}

// decodeSegment parses data up to the first invalid batch. A batch is synced
// before the next one is written, so an invalid batch is a torn write only if
// no batch starts after it.
func decodeSegment(data []byte) (segmentContents, error) {
	header, err := decodeSegmentHeader(data)
	if err != nil {
		return segmentContents{}, err
	}
	contents := segmentContents{header: header, length: segmentHeaderSizeBytes}
	rest := data[segmentHeaderSizeBytes:]
	for len(rest) >= batchHeaderSizeBytes && bytes.HasPrefix(rest, header.salt[:]) {
		end := batchHeaderSizeBytes + int(binary.LittleEndian.Uint32(rest[saltSizeBytes+4:]))
		if end > len(rest) || crc32.Checksum(rest[saltSizeBytes+4:end], checksumTable) != binary.LittleEndian.Uint32(rest[saltSizeBytes:]) {
			break
		}
		contents.payloads = append(contents.payloads, rest[batchHeaderSizeBytes:end:end])
		contents.length += end
		rest = rest[end:]
	}
	if len(rest) > 0 && bytes.Contains(rest[1:], header.salt[:]) {
		return segmentContents{}, fmt.Errorf("%w: the batch at offset=%d is invalid and is not the last one", ErrCorrupt, contents.length)
	}
	return contents, nil
}
