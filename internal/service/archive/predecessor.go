package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// A change of the location does not end a shard's chain. The new location records its predecessor, the leaders and standbys upload
// there all that the predecessor may lack, and a restore reads the union of both. No node contacts a predecessor, which may be gone.
// Earlier binaries ignore the record, so it needs no cluster version. See journal/archive-location-change.md.

// predecessorTimeout bounds the first requests to a predecessor, and those that retire it.
const predecessorTimeout = 10 * time.Second

// predecessor is an earlier location.
type predecessor struct {
	// recordName is that of the object with its settings, and replacedAt the time of the change by the operator's clock.
	recordName string
	replacedAt hlc.Timestamp
	// archive is nil if err is not.
	archive *Archive
	err     error
}

// PutPredecessor records that the archive replaces previous at replacedAt, unless that has the same location or none.
func (a *Archive) PutPredecessor(ctx context.Context, previous Settings, replacedAt hlc.Timestamp) error {
	if previous.Location == "" || previous.hasLocationOf(a.settings) {
		return nil
	}
	encoded, err := tomlfile.Encode(previous)
	if err != nil {
		return err
	}
	return a.putObject(ctx, a.getWorldPath(predecessorDirectory, fmt.Sprintf("%019d", replacedAt)), encoded)
}

// listPredecessors returns the direct predecessors from the latest on, and opens none.
func (a *Archive) listPredecessors(ctx context.Context) (listed []predecessor, err error) {
	names, err := a.store.List(ctx, a.getWorldPath(predecessorDirectory), "")
	for _, name := range slices.Backward(names) {
		if replacedAt, err := strconv.ParseInt(name, 10, 64); err == nil {
			listed = append(listed, predecessor{recordName: a.getWorldPath(predecessorDirectory, name), replacedAt: hlc.Timestamp(replacedAt)})
		}
	}
	return listed, err
}

// openPredecessors returns each direct or indirect predecessor once, except those whose location ID is in visitedIDs.
func (a *Archive) openPredecessors(ctx context.Context, visitedIDs map[string]bool) (opened []predecessor, err error) {
	visitedIDs[a.settings.getLocationID()] = true
	listed, err := a.listPredecessors(ctx)
	if err != nil {
		return nil, err
	}
	for _, previous := range listed {
		var settings Settings
		var indirect []predecessor
		encoded, err := a.getObject(ctx, previous.recordName)
		if err == nil {
			err = tomlfile.DecodeVersioned(encoded, settingsFormatVersion, &settings)
		}
		if err == nil && visitedIDs[settings.getLocationID()] {
			continue
		} else if err == nil {
			visitedIDs[settings.getLocationID()] = true
			if previous.archive, err = openReachable(ctx, settings); err == nil {
				indirect, err = previous.archive.openPredecessors(ctx, visitedIDs)
			}
		}
		if err != nil {
			previous.archive, previous.err = nil, fmt.Errorf("cannot read location=%q, which the archive had until %s: %w", settings.Location, FormatTime(previous.replacedAt), err)
		}
		opened = append(append(opened, previous), indirect...)
	}
	return opened, ctx.Err()
}

// openReachable is Open for a location that must list a topology within predecessorTimeout.
func openReachable(ctx context.Context, settings Settings) (*Archive, error) {
	opened, err := Open(settings)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, predecessorTimeout)
	defer cancel()
	_, err = opened.listTopologies(ctx)
	return opened, err
}

// OpenForRestore is OpenFile for an archive that also has the objects of its predecessors. It calls warn for each that it cannot read.
func OpenForRestore(ctx context.Context, path string, warn func(message string)) (*Archive, error) {
	opened, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	if opened.predecessors, err = opened.openPredecessors(ctx, map[string]bool{}); err != nil {
		return nil, err
	}
	union := unionStore{Store: opened.directStore, current: opened}
	for _, previous := range opened.predecessors {
		if previous.err != nil {
			warn(previous.err.Error())
		} else {
			union.predecessors = append(union.predecessors, previous.archive)
		}
	}
	opened.store = objectstore.WithRetries(union, retryTimeout, objectstore.IsTransient)
	return opened, nil
}

// unionStore adds the topologies and the shards' objects of predecessors to the reads of current's store.
type unionStore struct {
	objectstore.Store
	current      *Archive
	predecessors []*Archive
}

func (s unionStore) Get(ctx context.Context, name string) ([]byte, error) {
	stored, err := s.Store.Get(ctx, name)
	for _, previous := range s.predecessors {
		if !errors.Is(err, objectstore.ErrNotFound) {
			break
		}
		if stored, err = previous.directStore.Get(ctx, name); err == nil && previous.settings.EncryptionKey != s.current.settings.EncryptionKey {
			// A damaged object fails under the current key too.
			if compressed, err := previous.decryptObject(name, stored); err == nil {
				stored = s.current.encryptObject(name, compressed)
			}
		}
	}
	return stored, err
}

func (s unionStore) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	names, err := s.Store.List(ctx, directory, startAfter)
	if err != nil || path.Base(directory) == retiredDirectory {
		return names, err
	}
	for _, previous := range s.predecessors {
		added, err := previous.directStore.List(ctx, directory, startAfter)
		if err != nil {
			return nil, err
		}
		names = append(names, added...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// copyFromPredecessors gives the current location the objects of a checkpoint that it lacks, because the nodes read no other.
func (a *Archive) copyFromPredecessors(ctx context.Context, shard topology.ShardID, position Position) error {
	if len(a.predecessors) == 0 {
		return nil
	}
	loaded, err := a.loadManifest(ctx, shard, position)
	if err != nil {
		return err
	}
	stored, err := a.withRetries(retryTimeout, objectstore.IsTransient).listChunks(ctx, shard)
	if err != nil {
		return err
	}
	var names []string
	for _, part := range loaded.chunks {
		if _, isStored := slices.BinarySearch(stored, part.name); !isStored {
			names = append(names, a.getShardPath(shard, chunkDirectory, part.name))
		}
	}
	for _, name := range append(names, a.getShardPath(shard, checkpointDirectory, position.String())) {
		// The live state must not depend on a lost chunk of history.
		compressed, err := a.getCompressedObject(ctx, name)
		if err == nil {
			err = a.store.Put(ctx, name, a.encryptObject(name, compressed))
		}
		if err != nil && !IsObjectLost(err) {
			return err
		}
	}
	return nil
}

// deletePredecessors deletes the record of each predecessor that no time from horizon on needs. checkpoints has those of each shard.
func (a *Archive) deletePredecessors(ctx context.Context, checkpoints [][]Position, horizon hlc.Timestamp) error {
	listed, err := a.listPredecessors(ctx)
	var obsolete []string
	for _, previous := range listed {
		if !slices.ContainsFunc(checkpoints, func(positions []Position) bool {
			return countThrough(positions, horizon) <= countThrough(positions, previous.replacedAt)
		}) {
			obsolete = append(obsolete, previous.recordName)
		}
	}
	return errors.Join(err, a.store.Delete(ctx, obsolete))
}
