package storage

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// Compactions write minCompactionRate bytes per second while level 0 is no deeper than when Pebble starts to
	// compact it. The rate doubles with every depthPerDoubling further sublevels, so it keeps up with any load.
	minCompactionRate = 6 << 20
	depthPerDoubling  = 2

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionPacer is a file system that spreads the writes of compactions over time. At full speed,
// one takes a core and enough of the disk's bandwidth to delay the syncs of the log.
type compactionPacer struct {
	vfs.FS
	limiter *rate.Limiter
	// getDepth returns the number of sublevels of level 0. Nothing is paced while it is nil.
	getDepth atomic.Pointer[func() int]
}

func newCompactionPacer(fileSystem vfs.FS) *compactionPacer {
	return &compactionPacer{FS: fileSystem, limiter: rate.NewLimiter(minCompactionRate, tableWriteSizeBytes)}
}

func (p *compactionPacer) start(getDepth func() int) { p.getDepth.Store(&getDepth) }

// stop also ends the pacing of the files that are being written.
func (p *compactionPacer) stop() { p.getDepth.Store(nil) }

// Unwrap implements vfs.FS.
func (p *compactionPacer) Unwrap() vfs.FS { return p.FS }

// Create implements vfs.FS.
func (p *compactionPacer) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	getDepth := p.getDepth.Load()
	if err != nil || category != compactionCategory || getDepth == nil {
		return file, err
	}
	p.limiter.SetLimit(rate.Limit(minCompactionRate * math.Exp2(float64(max(0, (*getDepth)()-targetDepth))/depthPerDoubling)))
	return &pacedFile{File: file, pacer: p}, nil
}

type pacedFile struct {
	vfs.File
	pacer          *compactionPacer
	unchargedBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	for f.unchargedBytes += len(data); f.unchargedBytes >= tableWriteSizeBytes && f.pacer.getDepth.Load() != nil; f.unchargedBytes -= tableWriteSizeBytes {
		time.Sleep(f.pacer.limiter.ReserveN(time.Now(), tableWriteSizeBytes).Delay())
	}
	return f.File.Write(data)
}
