package simulator

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorSizeBytes = 512

// fileSystem is one directory on a disk with a page cache. It implements the
// part of vfs.FS that the write-ahead log uses. Pebble's crashable file system
// does not serve here, because it has no model of a failed fsync.
type fileSystem struct {
	// FS supplies only the path functions.
	vfs.FS
	files, durableFiles map[string]*inode
	// hasFlippedBit permits a start to find corruption.
	hasFlippedBit bool
	// isFull fails every write with ENOSPC.
	isFull bool
	// beforeSync, if set, is called once, at the next fsync, which then fails.
	beforeSync func()
	// marksFailedPagesClean makes that failure behave as on Linux: the pages
	// stay readable, but no later fsync writes them.
	marksFailedPagesClean bool
}

type inode struct {
	cached, durable []byte
	// dirtySectors are the indexes of the sectors that the next fsync writes.
	dirtySectors []int
}

func newFileSystem() *fileSystem {
	return &fileSystem{FS: vfs.NewMem(), files: map[string]*inode{}, durableFiles: map[string]*inode{}}
}

// writeSector copies one sector from the page cache to the disk.
func (n *inode) writeSector(sector int) {
	start, end := sector*sectorSizeBytes, min((sector+1)*sectorSizeBytes, len(n.cached))
	n.durable = extendWithZeros(n.durable, end)
	copy(n.durable[start:end], n.cached[start:end])
}

func extendWithZeros(data []byte, length int) []byte {
	return append(data, make([]byte, max(0, length-len(data)))...)
}

// copyAfterPowerLoss returns what a machine would find if it lost power now.
// A random subset of the unsynced sectors has reached the disk.
func (f *fileSystem) copyAfterPowerLoss(random source) *fileSystem {
	copied, files := newFileSystem(), f.durableFiles
	if copied.hasFlippedBit = f.hasFlippedBit; random.drawBool(0.5) {
		files = f.files
	}
	survivalProbability := drawElement(random, []float64{0, 0, 0.5, 0.9})
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file := &inode{cached: files[name].cached, durable: slices.Clone(files[name].durable)}
		for _, sector := range files[name].dirtySectors {
			if random.drawBool(survivalProbability) {
				file.writeSector(sector)
			}
		}
		file.cached = slices.Clone(file.durable)
		copied.files[name], copied.durableFiles[name] = file, file
	}
	return copied
}

// flipBit inverts one stored bit in a nonzero byte of a file, if it finds one.
func (f *fileSystem) flipBit(random source) {
	names := slices.Sorted(maps.Keys(f.files))
	for attempt := 0; attempt < 100 && len(names) > 0; attempt++ {
		file := f.files[drawElement(random, names)]
		if len(file.durable) == 0 {
			continue
		}
		if offset, mask := random.IntN(len(file.durable)), byte(1)<<random.IntN(8); file.durable[offset] != 0 {
			file.durable[offset] ^= mask
			file.cached[offset] ^= mask
			f.hasFlippedBit = true
			return
		}
	}
}

func (f *fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	delete(f.files, path.Base(name))
	return f.OpenReadWrite(name, category)
}

func (f *fileSystem) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.files[path.Base(name)] == nil {
		f.files[path.Base(name)] = &inode{}
	}
	return f.Open(name)
}

func (f *fileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if file := f.files[path.Base(name)]; file != nil {
		return &openFile{fileSystem: f, inode: file}, nil
	}
	return nil, fs.ErrNotExist
}

func (f *fileSystem) OpenDir(string) (vfs.File, error) { return &openFile{fileSystem: f}, nil }

func (f *fileSystem) List(string) ([]string, error) { return slices.Sorted(maps.Keys(f.files)), nil }

func (f *fileSystem) Remove(name string) error {
	delete(f.files, path.Base(name))
	return nil
}

func (f *fileSystem) Rename(oldName, newName string) error {
	file := f.files[path.Base(oldName)]
	if file == nil {
		return fs.ErrNotExist
	}
	delete(f.files, path.Base(oldName))
	f.files[path.Base(newName)] = file
	return nil
}

func (f *fileSystem) Stat(name string) (vfs.FileInfo, error) {
	if name == logDirectory {
		return fileInfo{}, nil
	}
	if file := f.files[path.Base(name)]; file != nil {
		return fileInfo{sizeBytes: len(file.cached)}, nil
	}
	return nil, fs.ErrNotExist
}

type fileInfo struct {
	vfs.FileInfo
	sizeBytes int
}

func (i fileInfo) Size() int64 { return int64(i.sizeBytes) }

// openFile is a file, or the directory if inode is nil.
type openFile struct {
	vfs.File
	fileSystem *fileSystem
	inode      *inode
	readOffset int
}

func (o *openFile) Close() error { return nil }

func (o *openFile) Read(buffer []byte) (int, error) {
	if o.readOffset >= len(o.inode.cached) {
		return 0, io.EOF
	}
	length := copy(buffer, o.inode.cached[o.readOffset:])
	o.readOffset += length
	return length, nil
}

func (o *openFile) WriteAt(data []byte, offset int64) (int, error) {
	if o.fileSystem.isFull {
		return 0, syscall.ENOSPC
	}
	end := int(offset) + len(data)
	o.inode.cached = extendWithZeros(o.inode.cached, end)
	for sector := int(offset) / sectorSizeBytes; sector*sectorSizeBytes < end; sector++ {
		o.inode.dirtySectors = append(o.inode.dirtySectors, sector)
	}
	return copy(o.inode.cached[offset:], data), nil
}

func (o *openFile) SyncData() error { return o.Sync() }

func (o *openFile) Sync() error {
	disk := o.fileSystem
	if interrupt := disk.beforeSync; interrupt != nil {
		disk.beforeSync = nil
		if disk.marksFailedPagesClean && o.inode != nil {
			o.inode.dirtySectors = nil
		}
		interrupt()
		return syscall.EIO
	}
	if o.inode == nil {
		disk.durableFiles = maps.Clone(disk.files)
		return nil
	}
	for _, sector := range o.inode.dirtySectors {
		o.inode.writeSector(sector)
	}
	o.inode.dirtySectors = o.inode.dirtySectors[:0]
	return nil
}
