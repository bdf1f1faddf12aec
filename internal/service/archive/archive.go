// Package archive keeps a world's checkpoints, logs and history outside its nodes, and rebuilds
// any shard from them as of any entry. docs/archive.md describes it, and journal/archive.md its design.
//
//	EPOCH/topology/VERSION                a topology
//	EPOCH/SHARD/checkpoints/POSITION      the list of a checkpoint's chunks
//	EPOCH/SHARD/chunks/POSITION-RANDOM    the records of a key range, which later checkpoints may share
//	EPOCH/SHARD/log/LAST-PREVIOUS         a segment: the entries after one position, through another
//
// Objects are immutable, and their contents follow from the committed log. So two nodes
// that both believe that they lead a shard only store some entries twice, and need no lock.
package archive

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"path"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

const (
	// objectFormatVersion is an object's first byte. The rest is compressed, and then encrypted with the object's name.
	objectFormatVersion = 1
	// maxPrefetchCount bounds the concurrent downloads for one shard.
	maxPrefetchCount = 16

	topologyDirectory   = "topology"
	checkpointDirectory = "checkpoints"
	chunkDirectory      = "chunks"
	logDirectory        = "log"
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
	store    objectstore.Store
	cipher   cipher.AEAD
	// objectSizeBytes is the uncompressed size at which a chunk or segment ends.
	objectSizeBytes int
}

// Open checks settings. It makes no request.
func Open(settings Settings) (*Archive, error) {
	key, err := settings.validate()
	if err != nil {
		return nil, err
	}
	opened := &Archive{settings: settings, objectSizeBytes: 4 << 20}
	if opened.store, err = objectstore.Open(settings.Config); err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	opened.cipher, err = cipher.NewGCMWithRandomNonce(block)
	return opened, err
}

// OpenFile opens the archive that the settings file at path describes.
func OpenFile(path string) (*Archive, error) {
	settings, err := LoadSettings(path)
	if err != nil {
		return nil, err
	}
	opened, err := Open(settings)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return opened, nil
}

// GetSettings returns the argument of Open.
func (a *Archive) GetSettings() Settings { return a.settings }

func (a *Archive) getWorldPath(elements ...string) string {
	return path.Join(strconv.FormatInt(a.settings.Epoch, 10), path.Join(elements...))
}

func (a *Archive) getShardPath(shard topology.ShardID, elements ...string) string {
	return a.getWorldPath(shard.String(), path.Join(elements...))
}

func (a *Archive) putObject(ctx context.Context, name string, content []byte) error {
	return a.store.Put(ctx, name, a.cipher.Seal([]byte{objectFormatVersion}, nil, getCompressor().EncodeAll(content, nil), []byte(name)))
}

func (a *Archive) getObject(ctx context.Context, name string) ([]byte, error) {
	stored, err := a.store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	if len(stored) == 0 || stored[0] != objectFormatVersion {
		return nil, fmt.Errorf("object %s is damaged, or has a later format than version %d", name, objectFormatVersion)
	}
	compressed, err := a.cipher.Open(nil, nil, stored[1:], []byte(name))
	if err != nil {
		return nil, fmt.Errorf("object %s is damaged, or was written with another encryption_key", name)
	}
	return getDecompressor().DecodeAll(compressed, nil)
}

// visitObjects calls visit with the content of each of names in order, and downloads ahead.
func (a *Archive) visitObjects(ctx context.Context, names []string, visit func(index int, content []byte) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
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

// Initialize stores world and reads it back. It refuses a location that has the world's objects under another key.
func (a *Archive) Initialize(ctx context.Context, world *topology.World) error {
	if _, err := a.LoadWorld(ctx); err != nil && !errors.Is(err, errNoWorld) {
		return err
	}
	if err := a.putWorld(ctx, world); err != nil {
		return err
	}
	_, err := a.LoadWorld(ctx)
	return err
}

func (a *Archive) putWorld(ctx context.Context, world *topology.World) error {
	encoded, err := topology.EncodeWorld(world)
	if err != nil {
		return err
	}
	return a.putObject(ctx, a.getWorldPath(topologyDirectory, fmt.Sprintf("%020d-%03d", world.Version, world.GetClusterVersion())), encoded)
}

// LoadWorld returns the latest stored topology.
func (a *Archive) LoadWorld(ctx context.Context) (*topology.World, error) {
	var latestName string
	err := a.store.List(ctx, a.getWorldPath(topologyDirectory), "", func(name string) bool {
		latestName = name
		return true
	})
	if err != nil {
		return nil, err
	} else if latestName == "" {
		return nil, fmt.Errorf("%w: location=%q, epoch=%d", errNoWorld, a.settings.Location, a.settings.Epoch)
	}
	encoded, err := a.getObject(ctx, a.getWorldPath(topologyDirectory, latestName))
	if err != nil {
		return nil, err
	}
	return topology.ParseWorld(encoded)
}
