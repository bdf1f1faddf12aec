package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// ErrUnreadable means that an object is missing or damaged, or that the store refuses to return it but not others.
// The Archive remembers that: FindChain then avoids the object, and no checkpoint shares it.
var ErrUnreadable = errors.New("the archive has an unreadable object")

var errDamaged = errors.New("is damaged")

// IsObjectLost reports whether err names a missing or damaged object. One that the store only refuses may become readable.
func IsObjectLost(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, objectstore.ErrNotFound)
}

type unreadableError struct{ error }

func (e unreadableError) Unwrap() []error { return []error{e.error, ErrUnreadable} }

// damageSet has the error of each object whose last read has failed with ErrUnreadable.
type damageSet struct {
	mutex        sync.Mutex
	errorsByName map[string]error
}

func (d *damageSet) addObject(name string, cause error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.errorsByName[name] = unreadableError{cause}
	return d.errorsByName[name]
}

func (d *damageSet) removeObject(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.errorsByName, name)
}

func (d *damageSet) getError(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.errorsByName[name]
}

// describeDirectory returns the suffix of an error message that names one unreadable object under directory, or "".
func (d *damageSet) describeDirectory(directory string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(d.errorsByName))) {
		if strings.HasPrefix(name, directory+"/") {
			return ": " + d.errorsByName[name].Error()
		}
	}
	return ""
}

// downloadObject downloads and authenticates an object, and updates the damageSet.
func (a *Archive) downloadObject(ctx context.Context, name string) (compressed []byte, err error) {
	// The first download may have been damaged in transit, or refused at the end of an outage.
	for range 2 {
		var stored []byte
		if stored, err = a.store.Get(ctx, name); errors.Is(err, objectstore.ErrNotFound) {
			break
		} else if err != nil {
			if isOutage(err) || !a.canReadTopology(ctx) {
				return nil, err
			}
			continue
		}
		if compressed, err = a.decryptObject(name, stored); err == nil {
			a.damage.removeObject(name)
			return compressed, nil
		}
	}
	if ctx.Err() != nil {
		return nil, err
	}
	return nil, a.damage.addObject(name, err)
}

// canReadTopology reports whether the store returns an object that exists. Otherwise a refusal, as of an expired key, is an outage.
func (a *Archive) canReadTopology(ctx context.Context) bool {
	names, err := a.store.List(ctx, a.getWorldPath(topologyDirectory), "")
	if err != nil || len(names) == 0 {
		return false
	}
	_, err = a.store.Get(ctx, a.getWorldPath(topologyDirectory, names[len(names)-1]))
	return err == nil
}

// isOutage reports whether err says nothing about the object of the request.
func isOutage(err error) bool {
	return objectstore.IsTransient(err) || errors.Is(err, objectstore.ErrNoRoot)
}

func (a *Archive) decryptObject(name string, stored []byte) ([]byte, error) {
	if len(stored) == 0 || stored[0] != objectFormatVersion {
		return nil, fmt.Errorf("object %s %w, or has a later format than version %d", name, errDamaged, objectFormatVersion)
	}
	compressed, err := a.cipher.Open(nil, nil, stored[1:], []byte(name))
	if err != nil {
		return nil, fmt.Errorf("object %s %w, or was written with another encryption_key", name, errDamaged)
	}
	return compressed, nil
}

// chunkNames are those of a shard's stored chunks, in ascending order.
type chunkNames []string

// checkChunk returns an ErrUnreadable if the chunk is known to be unreadable, or if stored lacks it. stored may be nil.
func (a *Archive) checkChunk(shard topology.ShardID, name string, stored *chunkNames) error {
	path := a.getShardPath(shard, chunkDirectory, name)
	err := a.damage.getError(path)
	if stored == nil {
		return err
	}
	if _, isStored := slices.BinarySearch(*stored, name); !isStored {
		return a.damage.addObject(path, fmt.Errorf("object %s: %w", path, objectstore.ErrNotFound))
	} else if errors.Is(err, objectstore.ErrNotFound) {
		a.damage.removeObject(path)
		return nil
	}
	return err
}

// checkCheckpoint reads a checkpoint's manifest, and applies checkChunk to its chunks.
func (a *Archive) checkCheckpoint(ctx context.Context, shard topology.ShardID, position Position, stored *chunkNames) error {
	loaded, err := a.loadManifest(ctx, shard, position)
	if err != nil {
		return err
	}
	for _, part := range loaded.chunks {
		if chunkErr := a.checkChunk(shard, part.name, stored); err == nil {
			err = chunkErr
		}
	}
	return err
}
