// Package archive keeps a world's checkpoints, logs and history outside its nodes, and rebuilds
// any shard from them as of any entry. docs/archive.md describes it, and journal/archive.md its design.
//
//	EPOCH/topology/VERSION                a topology
//	EPOCH/retired/SETTING                 a marker for the nodes that have missed a change of the settings
//	EPOCH/predecessors/TIME               the settings that the archive had until then, and the shards that were copied from there
//	EPOCH/SHARD/checkpoints/POSITION      the list of a checkpoint's chunks
//	EPOCH/SHARD/chunks/POSITION-RANDOM    the records of a key range, which later checkpoints may share
//	EPOCH/SHARD/duplicates/NAME           a second copy of a chunk of history
//	EPOCH/SHARD/progress                  the chunks of history of an unfinished checkpoint
//	EPOCH/SHARD/log/LAST-PREVIOUS         a segment: the entries after one position, through another
//
// An object's name determines its meaning, which follows from the committed log. So two nodes
// that both believe that they lead a shard only store some entries twice, and need no lock.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

const (
	// objectFormatVersion is an object's first byte. The rest is compressed, and then encrypted with the object's name.
	objectFormatVersion = 1
	// maxPrefetchCount bounds the concurrent downloads for one shard.
	maxPrefetchCount = 16
	// retryTimeout is the longest outage of a bucket that a restore outlasts.
	retryTimeout = time.Minute
	// topologyNameFormat has the version and the cluster version.
	topologyNameFormat = "%020d-%03d"

	topologyDirectory    = "topology"
	checkpointDirectory  = "checkpoints"
	chunkDirectory       = "chunks"
	duplicateDirectory   = "duplicates"
	logDirectory         = "log"
	retiredDirectory     = "retired"
	predecessorDirectory = "predecessors"
	progressName         = "progress"
	probeDirectory       = "probe"
)

// The constructors fail only on an invalid option.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

var errNoWorld = errors.New("the location has no archive of the world")

// Archive is the archive of one world. It is safe for concurrent use.
type Archive struct {
	settings Settings
	// store is directStore, or repeats its failed requests.
	store, directStore objectstore.Store
	cipher             cipher.AEAD
	damage             *damageSet
	// ignoresDuplicates is set for an Uploader.
	ignoresDuplicates bool
	// predecessors is set by OpenForRestore.
	predecessors []predecessor
	// objectSizeBytes is the uncompressed size at which a chunk or segment ends.
	objectSizeBytes int
}

// Open checks settings. It makes no request.
func Open(settings Settings) (*Archive, error) {
	key, err := settings.validate()
	if err != nil {
		return nil, err
	}
	opened := &Archive{settings: settings, damage: &damageSet{errorsByName: map[string]error{}}, objectSizeBytes: 4 << 20}
	if opened.directStore, err = objectstore.Open(settings.Config); err != nil {
		return nil, err
	}
	opened.store = opened.directStore
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	opened.cipher, err = cipher.NewGCMWithRandomNonce(block)
	return opened, err
}

// OpenFile opens the archive that the settings file at path describes. It repeats failed requests for retryTimeout.
func OpenFile(path string) (*Archive, error) {
	settings, err := LoadSettings(path)
	if err != nil {
		return nil, err
	}
	opened, err := Open(settings)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return opened.withRetries(retryTimeout, objectstore.IsTransient), nil
}

// withRetries returns a view of the archive that repeats a failed request for timeout.
func (a *Archive) withRetries(timeout time.Duration, shouldRetry func(error) bool) *Archive {
	view := *a
	view.store = objectstore.WithRetries(a.directStore, timeout, shouldRetry)
	return &view
}

// GetSettings returns the argument of Open.
func (a *Archive) GetSettings() Settings { return a.settings }

func (a *Archive) getWorldPath(elements ...string) string {
	return path.Join(strconv.FormatInt(a.settings.Epoch, 10), path.Join(elements...))
}

func (a *Archive) getShardPath(shard topology.ShardID, elements ...string) string {
	return a.getWorldPath(shard.String(), path.Join(elements...))
}

func (a *Archive) encryptObject(name string, compressed []byte) []byte {
	return a.cipher.Seal([]byte{objectFormatVersion}, nil, compressed, []byte(name))
}

func (a *Archive) putObject(ctx context.Context, name string, content []byte) error {
	return a.putCompressedObject(ctx, name, getCompressor().EncodeAll(content, nil))
}

func (a *Archive) putCompressedObject(ctx context.Context, name string, compressed []byte) error {
	err := a.store.Put(ctx, name, a.encryptObject(name, compressed))
	if err == nil {
		a.damage.removeObject(name)
	}
	return err
}

func (a *Archive) getObject(ctx context.Context, name string) ([]byte, error) {
	compressed, err := a.getCompressedObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return getDecompressor().DecodeAll(compressed, nil)
}

// errorGroup returns the panic of a goroutine as its error, so that it does not end the node.
type errorGroup struct{ *errgroup.Group }

func (g errorGroup) Go(run func() error) {
	g.Group.Go(func() error { return panics.CatchError(run) })
}

// visitObjects calls visit with the content of each of names in order, and downloads ahead.
func (a *Archive) visitObjects(ctx context.Context, names []string, visit func(index int, content []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	tasks := errorGroup{group}
	pending := make(chan chan []byte, maxPrefetchCount)
	tasks.Go(func() error {
		for _, name := range names {
			downloaded := make(chan []byte, 1)
			select {
			case pending <- downloaded:
			case <-ctx.Done():
				return ctx.Err()
			}
			tasks.Go(func() error {
				content, err := a.getObject(ctx, name)
				if err == nil {
					downloaded <- content
				}
				return err
			})
		}
		close(pending)
		return nil
	})
	tasks.Go(func() error {
		for index, name := range names {
			var downloaded chan []byte
			select {
			case downloaded = <-pending:
			case <-ctx.Done():
			}
			select {
			case content := <-downloaded:
				if err := visit(index, content); err != nil {
					return fmt.Errorf("object %s: %w", name, err)
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return tasks.Wait()
}

// Initialize tests the location, and stores world. It refuses a location that has the world's objects under another key.
func (a *Archive) Initialize(ctx context.Context, world *topology.World) error {
	if err := a.store.CreateRoot(ctx, a.getWorldPath()); err != nil {
		return err
	}
	if err := objectstore.Probe(ctx, a.store, a.getWorldPath(probeDirectory)); err != nil {
		return err
	}
	if _, err := a.LoadWorld(ctx); err != nil && !errors.Is(err, errNoWorld) {
		return err
	}
	if _, err := a.putWorld(ctx, world); err != nil {
		return err
	}
	if _, err := a.LoadWorld(ctx); err != nil {
		return err
	}
	return a.deleteMarkers(ctx)
}

// PutWorld stores a topology that no leader may be running to upload.
func (a *Archive) PutWorld(ctx context.Context, world *topology.World) error {
	_, err := a.putWorld(ctx, world)
	return err
}

// putWorld stores world, unless the archive has it. readErr says why it could not be read before.
func (a *Archive) putWorld(ctx context.Context, world *topology.World) (readErr, err error) {
	encoded, err := topology.EncodeWorld(world)
	if err != nil {
		return nil, err
	}
	name := a.getWorldPath(topologyDirectory, fmt.Sprintf(topologyNameFormat, world.Version, world.GetClusterVersion()))
	stored, readErr := a.getObject(ctx, name)
	if ctx.Err() != nil || isOutage(readErr) || bytes.Equal(stored, encoded) {
		return nil, cmp.Or(readErr, ctx.Err())
	} else if readErr != nil && !errors.Is(readErr, ErrUnreadable) {
		// canReadTopology cannot judge the refusal of this object. It was a loss if a new copy can be read.
		if err = a.putObject(ctx, name, encoded); err == nil {
			_, err = a.getObject(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		return readErr, nil
	}
	return readErr, a.putObject(ctx, name, encoded)
}

// listTopologies returns at least one name, or an error.
func (a *Archive) listTopologies(ctx context.Context) ([]string, error) {
	names, err := a.store.List(ctx, a.getWorldPath(topologyDirectory), "")
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%w: location=%q, epoch=%d", errNoWorld, a.settings.Location, a.settings.Epoch)
	}
	return names, err
}

// LoadWorld returns the latest stored topology.
func (a *Archive) LoadWorld(ctx context.Context) (*topology.World, error) {
	names, err := a.listTopologies(ctx)
	if err != nil {
		return nil, err
	}
	return a.loadTopology(ctx, names[len(names)-1])
}

func (a *Archive) loadTopology(ctx context.Context, name string) (*topology.World, error) {
	encoded, err := a.getObject(ctx, a.getWorldPath(topologyDirectory, name))
	if err != nil {
		return nil, err
	}
	return topology.ParseWorld(encoded)
}

// LoadIntactWorld is LoadWorld, but replaces a lost topology by an earlier one with its cluster version, and then calls warn.
func (a *Archive) LoadIntactWorld(ctx context.Context, warn func(message string)) (*topology.World, error) {
	names, err := a.listTopologies(ctx)
	if err != nil {
		return nil, err
	}
	world, latestErr := a.loadTopology(ctx, names[len(names)-1])
	var version uint64
	var clusterVersion format.Version
	if _, err := fmt.Sscanf(names[len(names)-1], topologyNameFormat, &version, &clusterVersion); err != nil || clusterVersion > format.Latest || !IsObjectLost(latestErr) {
		return world, latestErr
	}
	for _, name := range slices.Backward(names[:len(names)-1]) {
		if world, err = a.loadTopology(ctx, name); err == nil {
			warn(fmt.Sprintf("%v; using topology version %d instead of %d, which omits any cell, node or region that was added since", latestErr, world.Version, version))
			return world.WithClusterVersion(clusterVersion), nil
		} else if !IsObjectLost(err) {
			return nil, err
		}
	}
	return nil, latestErr
}
