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
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/format"
)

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
	// UsesDirectIO makes appends bypass the page cache, if the file system allows that. It must be the operating system's.
	UsesDirectIO bool
}

// Batch is a payload that Open recovered.
type Batch struct {
	Segment uint64
	Payload []byte
}

// Log is an open write-ahead log. One goroutine may call Append while another
// calls Recycle, and any may call GetVersion and RaiseVersion.
type Log struct {
	fileSystem       vfs.FS
	directory        string
	segmentSizeBytes int
	usesDirectIO     bool
	recovered        []Batch

	// version is that of the last durable segment header.
	version atomic.Uint32

	// appendMutex guards the fields below it.
	appendMutex sync.Mutex
	file        vfs.File
	// directFile, if set, is the same file, and takes the appends.
	directFile  *directFile
	header      segmentHeader
	length      int
	buffer      []byte
	appendError error

	// Recycle owns firstSegment.
	firstSegment uint64
	// firstReusableSegment is constant from the first Append or Recycle.
	firstReusableSegment uint64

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
		usesDirectIO:     options.UsesDirectIO,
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
		return l.startSegment(format.Oldest)
	}
	l.firstSegment = segments[0]
	if err := l.recoverSegments(segments); err != nil {
		return err
	}
	if err := l.reopenLastSegment(); err != nil {
		return err
	}
	l.startDirectAppends()
	return nil
}

// ReadBatches returns the batches of the log in directory, oldest first, and changes no file.
func ReadBatches(fileSystem vfs.FS, directory string) ([]Batch, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	l := &Log{fileSystem: fileSystem, directory: directory}
	err = l.recoverSegments(parseFileNumbers(names, segmentSuffix))
	return l.recovered, err
}

func (l *Log) recoverSegments(numbers []uint64) error {
	for index, number := range numbers {
		if err := l.recoverSegment(number, index == 0); err != nil {
			return fmt.Errorf("segment=%d: %w", number, err)
		}
	}
	return nil
}

// startDirectAppends requires that the current segment is synced. It writes nothing.
func (l *Log) startDirectAppends() {
	if l.usesDirectIO {
		// On a file system without direct I/O, appends are equally durable through the page cache.
		l.directFile, _ = openDirectFile(l.getPath(l.header.number, segmentSuffix), l.length)
	}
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
	data, err := ReadFile(l.fileSystem, l.getPath(number, segmentSuffix))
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
	l.version.Store(uint32(header.version))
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
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.appendError != nil {
		return 0, l.appendError
	}
	if l.isSegmentShared() || l.length > segmentHeaderSizeBytes && l.length+batchHeaderSizeBytes+len(payload) > l.segmentSizeBytes {
		err = l.startSegment(l.header.version)
	}
	if err == nil {
		err = l.writeBatch(payload)
	}
	if err != nil {
		l.appendError = fmt.Errorf("append to log in %s: %w", l.directory, err)
	}
	return l.header.number, l.appendError
}

// End identifies the end of a log. It includes the segment's random salt, so only copies of one log have equal values.
type End struct {
	header segmentHeader
	length int
}

// GetEnd returns the position after the last batch.
func (l *Log) GetEnd() End {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return End{l.header, l.length}
}

// GetVersion returns the cluster version of the whole data directory. The log is
// opened first, so its segment headers carry the version for the store too.
func (l *Log) GetVersion() format.Version { return format.Version(l.version.Load()) }

// RaiseVersion durably makes every binary that lacks version refuse the data
// directory. It does nothing if the directory has that version or a later one.
func (l *Log) RaiseVersion(version format.Version) error {
	if err := version.Check(); err != nil || version <= l.GetVersion() {
		return err
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.appendError == nil && version > l.header.version {
		if err := l.startSegment(version); err != nil {
			l.appendError = fmt.Errorf("raise the version of the log in %s: %w", l.directory, err)
		}
	}
	return l.appendError
}

func (l *Log) writeBatch(payload []byte) error {
	l.buffer = l.header.appendBatch(l.buffer[:0], payload)
	if l.directFile != nil {
		err := l.directFile.appendData(l.buffer)
		if err == nil {
			l.length += len(l.buffer)
		}
		return err
	}
	if _, err := l.file.WriteAt(l.buffer, int64(l.length)); err != nil {
		return err
	}
	l.length += len(l.buffer)
	return l.file.SyncData()
}

// startSegment syncs the new header before the file gets a segment's name, so
// an invalid header in a segment is always corruption.
func (l *Log) startSegment(version format.Version) error {
	if err := l.closeFile(); err != nil {
		return err
	}
	header := segmentHeader{version: version, number: l.header.number + 1, previousLength: l.length}
	if _, err := rand.Read(header.salt[:]); err != nil {
		return err
	}
	getSpareNumber := l.takeSpare
	if l.isSegmentShared() {
		// Another copy may link the new segment too, so it is not preallocated.
		getSpareNumber = l.allocateSpareNumber
	}
	sparePath := l.getPath(getSpareNumber(), spareSuffix)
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
	if err := l.renameFile(sparePath, l.getPath(header.number, segmentSuffix)); err != nil {
		return err
	}
	l.version.Store(uint32(version))
	l.startDirectAppends()
	return nil
}

func (l *Log) renameFile(oldPath, newPath string) error {
	if err := l.fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(l.fileSystem, l.directory)
}

// Close closes the current segment. Later writes fail.
func (l *Log) Close() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.appendError = cmp.Or(l.appendError, fs.ErrClosed)
	return l.closeFile()
}

func (l *Log) closeFile() error {
	if l.file == nil {
		return nil
	}
	err := l.file.Close()
	if l.directFile != nil {
		err = errors.Join(err, l.directFile.close())
	}
	l.file, l.directFile = nil, nil
	return err
}
