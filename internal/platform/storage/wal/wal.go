// Package wal is the write-ahead log that all of a node's Raft groups share:
// a sequence of checksummed batches in numbered segment files.
//
// Segment files are zero-filled ahead of use and recycled afterwards, so that
// an append overwrites allocated blocks and its fdatasync needs no file system
// journal commit.
package wal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FormatVersion is the version of the whole data directory. The log is opened
// first, so its segment headers carry the version for the store too.
const FormatVersion = 1

const (
	defaultSegmentSizeBytes = 16 << 20
	maxSpareCount           = 32
	segmentSuffix           = ".log"
	spareSuffix             = ".spare"
)

var (
	// ErrCorrupt means that data that was synced is damaged or missing.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrNewerFormat means that a later version of Sunreach wrote the data.
	ErrNewerFormat = errors.New("data directory has a newer format")
)

// Options configures a Log. The zero value selects the defaults.
type Options struct {
	// SegmentSizeBytes is the length at which the log moves to a new file.
	SegmentSizeBytes int
}

// Batch is a payload that Open recovered.
type Batch struct {
	Segment uint64
	Payload []byte
}

// Log is an open write-ahead log. One goroutine may call Append while another
// calls Recycle.
type Log struct {
	fileSystem       vfs.FS
	directory        string
	segmentSizeBytes int
	recovered        []Batch

	// Append owns these fields.
	file        vfs.File
	header      segmentHeader
	length      int
	buffer      []byte
	appendError error

	// Recycle owns this field.
	firstSegment uint64

	spareMutex      sync.Mutex
	spares          []uint64
	lastSpareNumber uint64
}

// Open recovers the log in directory, or creates an empty one. It discards a
// torn final batch, and returns ErrCorrupt for damage anywhere else.
func Open(fileSystem vfs.FS, directory string, options Options) (*Log, error) {
	log := &Log{
		fileSystem:       fileSystem,
		directory:        directory,
		segmentSizeBytes: cmp.Or(options.SegmentSizeBytes, defaultSegmentSizeBytes),
		firstSegment:     1,
	}
	if err := log.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("open log in %s: %w", directory, err), log.Close())
	}
	return log, nil
}

func (l *Log) open() error {
	if err := CreateDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	// The previous process may have ended between a rename and its sync.
	if err := SyncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	names, err := l.fileSystem.List(l.directory)
	if err != nil {
		return err
	}
	if l.spares = parseFileNumbers(names, spareSuffix); len(l.spares) > 0 {
		l.lastSpareNumber = slices.Max(l.spares)
	}
	segments := parseFileNumbers(names, segmentSuffix)
	if len(segments) == 0 {
		if err := l.prepareSpare(); err != nil {
			return err
		}
		return l.startSegment()
	}
	l.firstSegment = segments[0]
	for index, number := range segments {
		if err := l.recoverSegment(number, index == 0); err != nil {
			return fmt.Errorf("segment=%d: %w", number, err)
		}
	}
	return l.reopenLastSegment()
}

func parseFileNumbers(names []string, suffix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		stem, hasSuffix := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(stem, 10, 64); hasSuffix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (l *Log) getPath(number uint64, suffix string) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf("%012d%s", number, suffix))
}

func (l *Log) recoverSegment(number uint64, isFirst bool) error {
	data, err := readFile(l.fileSystem, l.getPath(number, segmentSuffix))
	if err != nil {
		return err
	}
	contents, err := decodeSegment(data)
	if err != nil {
		return err
	}
	header := contents.header
	if header.number != number || !isFirst && (number != l.header.number+1 || header.previousLength != l.length) {
		return fmt.Errorf("%w: header has number=%d and previous_length=%d, but follows segment=%d of length=%d",
			ErrCorrupt, header.number, header.previousLength, l.header.number, l.length)
	}
	for _, payload := range contents.payloads {
		l.recovered = append(l.recovered, Batch{Segment: number, Payload: payload})
	}
	l.header, l.length = header, contents.length
	return nil
}

// reopenLastSegment writes the final batch again. If the previous process
// ended on a failed fsync, that batch may exist only in the page cache, in
// pages that the kernel has marked clean.
func (l *Log) reopenLastSegment() (err error) {
	l.file, err = l.fileSystem.OpenReadWrite(l.getPath(l.header.number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil || l.length == segmentHeaderSizeBytes {
		return err
	}
	payload := l.recovered[len(l.recovered)-1].Payload
	l.length -= batchHeaderSizeBytes + len(payload)
	return l.writeBatch(payload)
}

// TakeRecovered returns the batches that Open found, oldest first, and drops
// the log's reference to them.
func (l *Log) TakeRecovered() []Batch {
	recovered := l.recovered
	l.recovered = nil
	return recovered
}

// Append writes payload as one atomic batch, syncs it and returns the number
// of its segment. After a failure every call fails, because a repeated fsync
// can succeed without having written the data.
func (l *Log) Append(payload []byte) (segment uint64, err error) {
	if l.appendError != nil {
		return 0, l.appendError
	}
	if l.length > segmentHeaderSizeBytes && l.length+batchHeaderSizeBytes+len(payload) > l.segmentSizeBytes {
		err = l.startSegment()
	}
	if err == nil {
		err = l.writeBatch(payload)
	}
	if err != nil {
		l.appendError = fmt.Errorf("append to log in %s: %w", l.directory, err)
	}
	return l.header.number, l.appendError
}

func (l *Log) writeBatch(payload []byte) error {
	l.buffer = l.header.appendBatch(l.buffer[:0], payload)
	if _, err := l.file.WriteAt(l.buffer, int64(l.length)); err != nil {
		return err
	}
	l.length += len(l.buffer)
	return l.file.SyncData()
}

// startSegment syncs the new header before the file gets a segment's name, so
// an invalid header in a segment is always corruption.
func (l *Log) startSegment() error {
	if err := l.Close(); err != nil {
		return err
	}
	header := segmentHeader{number: l.header.number + 1, previousLength: l.length}
	if _, err := rand.Read(header.salt[:]); err != nil {
		return err
	}
	sparePath := l.getPath(l.takeSpare(), spareSuffix)
	file, err := l.fileSystem.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file, l.header, l.length = file, header, segmentHeaderSizeBytes
	if _, err := file.WriteAt(header.encode(), 0); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	return l.renameFile(sparePath, l.getPath(header.number, segmentSuffix))
}

func (l *Log) renameFile(oldPath, newPath string) error {
	if err := l.fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(l.fileSystem, l.directory)
}

// Close closes the current segment. No other call may be in progress.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}
