package transport

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The backlog and the index are most of the bytes between regions, and nobody waits for
// a single chunk of them. Each chunk is compressed alone, so a connection keeps no
// dictionary. Live traffic is left as it is (journal/lossy-links.md).

// minCompressedSizeBytes is the size below which compression gains less than it costs.
// A feed sends 20 batches a second, each of which would find the encoder's tables outside the cache.
const minCompressedSizeBytes, minCompressedStreamSizeBytes = 512, 8 << 10

// The options are constant, so the constructors cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(recordSizeBytes), zstd.WithEncoderConcurrency(2), zstd.WithAllLitEntropyCompression(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(recordSizeBytes), zstd.WithDecoderConcurrency(2))
		return decoder
	})
)

// appendContent appends content to buffer, compressed if class allows it and that is shorter.
func appendContent(buffer, content []byte, class Class) (extended []byte, isCompressed bool) {
	if class == ClassBulk && len(content) >= minCompressedSizeBytes || class > ClassBulk && len(content) >= minCompressedStreamSizeBytes {
		if extended = getEncoder().EncodeAll(content, buffer); len(extended)-len(buffer) < len(content) {
			return extended, true
		}
	}
	return append(buffer, content...), false
}

func decompressContent(buffer, compressed []byte) ([]byte, error) {
	content, err := getDecoder().DecodeAll(compressed, buffer[:0])
	if err != nil {
		return nil, fmt.Errorf("decompress a chunk of %d bytes: %w", len(compressed), err)
	}
	return content, nil
}
