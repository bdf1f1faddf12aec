package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A shard file is a zstd stream of keys and values in turn, each with a uvarint
// length prefix. maxFieldSizeBytes bounds what a damaged prefix can allocate.
const maxFieldSizeBytes = 64 << 20

// recordSource calls visit for each record, until visit returns an error.
type recordSource func(visit func(key, value []byte) error) error

// FileSummary describes the contents of one file.
type FileSummary struct {
	RecordCount int64  `toml:"record_count"`
	SizeBytes   int64  `toml:"size_bytes"`
	SHA256      string `toml:"sha256"`
}

func (f *ShardFile) write(directory string, readRecords recordSource) error {
	return f.FileSummary.write(getShardPath(directory, f.Shard), readRecords)
}

// write creates the file, syncs it, and fills in its count, size and checksum.
func (f *FileSummary) write(path string, readRecords recordSource) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) //nolint:forbidigo // It is streamed, and synced below.
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	hash := sha256.New()
	compressor, err := zstd.NewWriter(io.MultiWriter(file, hash), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	var record []byte
	err = readRecords(func(key, value []byte) error {
		f.RecordCount++
		record = wire.AppendBytes(wire.AppendBytes(record[:0], key), value)
		_, err := compressor.Write(record)
		return err
	})
	if err := errors.Join(err, compressor.Close(), durable.Sync(file.Name())); err != nil {
		return err
	}
	f.SHA256 = hex.EncodeToString(hash.Sum(nil))
	f.SizeBytes, err = file.Seek(0, io.SeekCurrent)
	return err
}

// read passes the file's records to visit, which may keep them. The checksum is
// compared last, so the caller discards them on an error.
func (f *FileSummary) read(path string, visit func(key, value []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	decompressor, err := zstd.NewReader(io.TeeReader(file, hash), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	if err := decodeRecords(bufio.NewReader(decompressor), visit); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if checksum := hex.EncodeToString(hash.Sum(nil)); checksum != f.SHA256 {
		return fmt.Errorf("%s has sha256=%s, but the manifest has %s", path, checksum, f.SHA256)
	}
	return nil
}

func decodeRecords(reader *bufio.Reader, visit func(key, value []byte) error) error {
	for {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		key, err := readField(reader)
		if err != nil {
			return err
		}
		value, err := readField(reader)
		if err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

func readField(reader *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if length > maxFieldSizeBytes {
		return nil, fmt.Errorf("field length=%d exceeds the limit of %d bytes", length, maxFieldSizeBytes)
	}
	field := make([]byte, length)
	_, err = io.ReadFull(reader, field)
	return field, err
}
