package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// zeroFillSizeBytes bounds the unsynced zeros that can delay an Append.
const zeroFillSizeBytes = 1 << 20

// Recycle discards the segments below firstNeededSegment, which must not
// exceed the segment of the latest Append, and makes sure that a file is ready
// for the next segment.
func (l *Log) Recycle(firstNeededSegment uint64) error {
	for ; l.firstSegment < firstNeededSegment; l.firstSegment++ {
		if err := l.recycleSegment(l.firstSegment); err != nil {
			return fmt.Errorf("recycle segment=%d in %s: %w", l.firstSegment, l.directory, err)
		}
	}
	if err := l.prepareSpare(); err != nil {
		return fmt.Errorf("prepare a segment in %s: %w", l.directory, err)
	}
	return nil
}

// LinkSegments durably copies the closed log in directory to targetDirectory. The segments are hard links,
// so each later Open of directory must be followed by PreventSegmentReuse.
func LinkSegments(fileSystem vfs.FS, directory, targetDirectory string) error {
	names, err := fileSystem.List(directory)
	if err = errors.Join(err, CreateDirectory(fileSystem, targetDirectory)); err != nil {
		return err
	}
	source, target := Log{fileSystem: fileSystem, directory: directory}, Log{fileSystem: fileSystem, directory: targetDirectory}
	segments := parseFileNumbers(names, segmentSuffix)
	for _, number := range segments {
		if err := vfs.LinkOrCopy(fileSystem, source.getPath(number, segmentSuffix), target.getPath(number, segmentSuffix)); err != nil {
			return err
		}
	}
	return SyncDirectory(fileSystem, targetDirectory)
}

// PreventSegmentReuse makes Recycle delete the segments up to the current one instead of
// overwriting them, and the next Append start a new segment. It must precede the first Append and Recycle.
func (l *Log) PreventSegmentReuse() { l.firstReusableSegment = l.header.number + 1 }

// isSegmentShared reports whether the current segment may have a hard link from LinkSegments.
func (l *Log) isSegmentShared() bool { return l.header.number < l.firstReusableSegment }

// recycleSegment syncs the directory for each segment, so that a crash cannot
// leave a gap in the segment numbers.
func (l *Log) recycleSegment(segment uint64) error {
	if segment < l.firstReusableSegment {
		return errors.Join(l.fileSystem.Remove(l.getPath(segment, segmentSuffix)), SyncDirectory(l.fileSystem, l.directory))
	}
	number := l.allocateSpareNumber()
	sparePath := l.getPath(number, spareSuffix)
	if err := l.renameFile(l.getPath(segment, segmentSuffix), sparePath); err != nil {
		return err
	}
	if l.countSpares() >= maxSpareCount {
		return l.fileSystem.Remove(sparePath)
	}
	l.addSpare(number)
	return nil
}

func (l *Log) prepareSpare() error {
	if l.countSpares() > 0 {
		return nil
	}
	number := l.allocateSpareNumber()
	file, err := l.fileSystem.Create(l.getPath(number, spareSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(zeroFillSizeBytes, l.segmentSizeBytes))
	for offset := 0; offset < l.segmentSizeBytes && err == nil; offset += len(zeros) {
		if _, err = file.WriteAt(zeros, int64(offset)); err == nil {
			err = file.SyncData()
		}
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	l.addSpare(number)
	return nil
}

// takeSpare returns the number of a spare file. If none is ready, the file
// does not exist yet and the segment grows by appending.
func (l *Log) takeSpare() uint64 {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	if len(l.spares) == 0 {
		l.lastSpareNumber++
		return l.lastSpareNumber
	}
	number := l.spares[0]
	l.spares = l.spares[1:]
	return number
}

func (l *Log) allocateSpareNumber() uint64 {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	l.lastSpareNumber++
	return l.lastSpareNumber
}

func (l *Log) addSpare(number uint64) {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	l.spares = append(l.spares, number)
}

func (l *Log) countSpares() int {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	return len(l.spares)
}
