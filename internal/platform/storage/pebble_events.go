package storage

import (
	"errors"
	"log/slog"
	"regexp"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// backgroundRetryDelay keeps Pebble from retrying a failed job in a busy loop.
	backgroundRetryDelay = 10 * time.Millisecond
	// emptyFlushMessage is that of the unexported error with which Pebble reports a successful flush without output.
	emptyFlushMessage = "pebble: empty table"
	// blobRewriteCategory is that of the file that a blob file's rewrite creates.
	blobRewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// newEventListener stops the node for corruption, and for a failed flush, compaction or rewrite, which Pebble
// would retry forever. Pebble also reports a failed statfs and failed table statistics, and works without those.
func newEventListener(verifier *rewriteVerifier, logger *slog.Logger, failure *failure) *pebble.EventListener {
	reportJobError := func(err error) {
		if err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) && err.Error() != emptyFlushMessage {
			failure.report(verifier.classifyJobError(err))
			time.Sleep(backgroundRetryDelay)
		}
	}
	warnings := &rate.Sometimes{Interval: 10 * time.Second}
	return &pebble.EventListener{
		DataCorruption:       func(info pebble.DataCorruptionInfo) { failure.report(fileError{info.Path, info.Details.Error()}) },
		FlushEnd:             func(info pebble.FlushInfo) { reportJobError(info.Err) },
		CompactionEnd:        func(info pebble.CompactionInfo) { reportJobError(info.Err) },
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) { verifier.addInput(info) },
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			verifier.verifications.Delete(info.JobID)
			reportJobError(info.Err)
		},
		BackgroundError: func(err error) {
			if err = verifier.classifyJobError(err); errors.Is(err, ErrCorrupt) {
				failure.report(err)
			} else {
				warnings.Do(func() { logger.Warn("a background task of the store has failed", "error", err) })
			}
			time.Sleep(backgroundRetryDelay)
		},
	}
}

// rewriteVerifier verifies a blob file before Pebble rewrites it, because Pebble panics at a damaged block there.
// Pebble announces the rewrite while it holds the database's mutex, so the verification waits until
// the rewrite creates its output: after it has released the mutex, and before it reads a value.
type rewriteVerifier struct {
	vfs.FS
	directory string
	// verifications maps the job ID of each rewrite in progress to a func() error that reads its input once.
	verifications sync.Map
}

func (v *rewriteVerifier) addInput(info pebble.BlobFileRewriteInfo) {
	path := getBlobPath(v.FS, v.directory, info.Input.DiskFileNum)
	v.verifications.Store(info.JobID, sync.OnceValue(func() error { return verifyBlobFile(v.FS, path) }))
}

// Create implements vfs.FS. It cannot tell which rewrite calls it, so it verifies the input of each.
func (v *rewriteVerifier) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == blobRewriteCategory {
		for _, verify := range v.verifications.Range {
			if err := verify.(func() error)(); err != nil {
				return nil, err
			}
		}
	}
	return v.FS.Create(path, category)
}

// Unwrap implements vfs.FS.
func (v *rewriteVerifier) Unwrap() vfs.FS { return v.FS }

// damagedFilePattern captures the number of the file in Pebble's error for a damaged block.
var damagedFilePattern = regexp.MustCompile(`pebble: file (\d+): `)

// classifyJobError names the damaged blob file that a compaction has read, for which Pebble has no event. Without a name, Open would discard the whole store.
func (v *rewriteVerifier) classifyJobError(err error) error {
	if match := damagedFilePattern.FindStringSubmatch(err.Error()); match != nil && pebble.IsCorruptionError(err) {
		path := v.PathJoin(v.directory, match[1]+blobSuffix)
		if _, statError := v.Stat(path); statError == nil {
			return fileError{path, err.Error()}
		}
	}
	return classifyPebbleError(err)
}
