package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// The layout of a data directory. The log and the store share a parent, so
// that one rename archives both.
const (
	lockName             = "LOCK"
	scratchName          = "scratch"
	replicasName         = "replicas"
	logName              = "log"
	storeName            = "store"
	corruptionMarkerName = "CORRUPT"
)

// Options configures Open. The zero value selects the defaults.
type Options struct {
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS
	Log        wal.Options
	Logger     *slog.Logger
	// OnFailure is called at most once, on any goroutine, when the store finds
	// corruption or cannot write in the background. The node must then stop.
	// After ErrCorrupt it can call Open again at once.
	OnFailure func(error)
	// CheckOwner, if set, reads an existing store before Open changes or repairs anything.
	// Open returns its error, unless that is ErrCorrupt.
	CheckOwner func(kv.Reader) error
	// CreatesSalvageCopy makes Open keep the store and the log in "salvage-N", even if it finds no damage.
	CreatesSalvageCopy bool
}

// Disk is an open data directory.
type Disk struct {
	Log     *wal.Log
	Store   Store
	Scratch *ScratchFile

	options   Options
	directory string
	lock      io.Closer
	store     *pebbleStore
	// salvageReaders is ordered from the oldest copy.
	salvageReaders []*salvageReader
	// corruptStoreNames are the "corrupt-N" directories of an unfinished rebuild.
	corruptStoreNames   []string
	corruptStoreReaders []*salvageReader
}

// Open locks and opens directory, creating it if needed. It removes damaged tables
// and blob files, records their keys under LostRangesKey, and keeps the previous store and log in "salvage-N". If the contents are
// otherwise corrupt or unreadable, Open moves them to a "corrupt-N" subdirectory and returns an empty
// Disk. It changes nothing on ErrNewerFormat, a failed write or a missing permission.
func Open(directory string, options Options) (*Disk, error) {
	if options.FileSystem == nil {
		options.FileSystem, options.Log.UsesDirectIO = vfs.Default, true
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := wal.CreateDirectory(options.FileSystem, directory); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", directory, err)
	}
	lock, err := options.FileSystem.Lock(options.FileSystem.PathJoin(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", directory, err)
	}
	disk := &Disk{options: options, directory: directory, lock: lock}
	disk.Scratch = &ScratchFile{fileSystem: options.FileSystem, path: options.FileSystem.PathJoin(directory, scratchName)}
	if err := disk.checkSingleOwner(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if err = disk.checkOwner(); err == nil || errors.Is(err, ErrCorrupt) {
		if err = disk.openOrCopyContents(); errors.Is(err, ErrCorrupt) {
			err = disk.repairContents(err)
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if err := errors.Join(disk.findSalvageCopies(), disk.findCorruptStores()); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

// OpenWithSmallLog is Open without the preallocation of the first log segment, which grows to its usual size instead.
func OpenWithSmallLog(directory string) (*Disk, error) {
	const initialSegmentSizeBytes = 64 << 10
	return Open(directory, Options{Log: wal.Options{SegmentSizeBytes: initialSegmentSizeBytes}})
}

// checkOwner opens the store read-only, and without looking at the files that CheckOwner does not read.
func (d *Disk) checkOwner() error {
	if d.options.CheckOwner == nil {
		return nil
	}
	failure := &failure{occurred: make(chan struct{})}
	options := newPebbleOptions(checkedFileSystem{d.options.FileSystem, failure}, d.getPath(storeName), d.options.Logger, failure)
	options.ReadOnly, options.DisableTableStats, options.DisableConsistencyCheck = true, true, true
	store, err := openPebbleWith(d.getPath(storeName), options, failure)
	if err != nil {
		return classifyOpenError(err)
	}
	return errors.Join(d.options.CheckOwner(store), store.Close())
}

func (d *Disk) openOrCopyContents() error {
	if d.options.CreatesSalvageCopy {
		if err := d.createSalvageCopy(); errors.Is(err, ErrCorrupt) {
			if err := d.archiveCorruptStore(err, nil); err != nil {
				return err
			}
		} else if err != nil {
			return err
		}
	}
	return d.openContents()
}

func (d *Disk) repairContents(cause error) error {
	err := d.salvageStore()
	if err == nil {
		err = d.openContents()
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err := d.archiveCorruptStore(cause, err); err != nil {
		return err
	}
	return d.openContents()
}

// classifyOpenError exempts only an error of a system call, because Pebble does not
// mark every consequence of a damaged manifest or options file as corruption.
func classifyOpenError(err error) error {
	if errno, isErrno := errors.AsType[syscall.Errno](err); err != nil && (!isErrno || errno == syscall.ENOENT) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (d *Disk) getPath(name string) string {
	return d.options.FileSystem.PathJoin(d.directory, replicasName, name)
}

func (d *Disk) openContents() error {
	failure := &failure{disk: d, occurred: make(chan struct{})}
	fileSystem := checkedFileSystem{d.options.FileSystem, failure}
	if _, err := fileSystem.Stat(d.getPath(corruptionMarkerName)); err == nil {
		return fmt.Errorf("%w: the previous run found a damaged store file", ErrCorrupt)
	}
	log, err := wal.Open(fileSystem, d.getPath(logName), d.options.Log)
	if err != nil {
		return err
	}
	store, err := openPebble(fileSystem, d.getPath(storeName), d.options.Logger, failure)
	if err != nil {
		return errors.Join(fmt.Errorf("open store in %s: %w", d.getPath(storeName), classifyOpenError(err)), log.Close())
	}
	d.Log, d.Store, d.store = log, store, store
	return nil
}

// markCorrupt stores what cause says about the location of the damage.
func (d *Disk) markCorrupt(cause error) error {
	file, err := d.options.FileSystem.Create(d.getPath(corruptionMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(d.describeDamage(cause))
	return errors.Join(err, file.Sync(), file.Close(), wal.SyncDirectory(d.options.FileSystem, d.getPath("")))
}

// Close releases the directory. No call on Log or Store may be in progress.
func (d *Disk) Close() error {
	return errors.Join(d.Scratch.SetFreeSpace(0), d.closeSalvageReaders(), d.store.Close(), d.Log.Close(), d.lock.Close())
}

// failure records the first error that makes a store unusable.
type failure struct {
	// disk is nil for a store that is opened read-only.
	disk     *Disk
	once     sync.Once
	occurred chan struct{}
	err      error
}

func (f *failure) report(err error) {
	f.once.Do(func() {
		if f.disk != nil && errors.Is(err, ErrCorrupt) {
			err = errors.Join(err, f.disk.markCorrupt(err))
		}
		f.err = err
		close(f.occurred)
		if f.disk != nil && f.disk.options.OnFailure != nil {
			f.disk.options.OnFailure(err)
		}
	})
}

func (f *failure) getError() error {
	select {
	case <-f.occurred:
		return f.err
	default:
		return nil
	}
}
