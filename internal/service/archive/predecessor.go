package archive

import (
	"cmp"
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
	// recordName is that of the object with its settings, and replacedAt the time of the change by the operator's clock, or the end of a later copy.
	recordName string
	replacedAt hlc.Timestamp
	// successor is the archive that has the record.
	successor *Archive
	// predecessorRecord is empty if the record is unreadable.
	predecessorRecord
	// isObsolete is set by updateDependency.
	isObsolete bool
	// archive is nil if err is not.
	archive *Archive
	err     error
}

// predecessorRecord is the content of a record.
type predecessorRecord struct {
	Settings
	Copies shardCopies `toml:"copies,omitempty"`
	// WasObsolete keeps the predecessor obsolete, whatever the retention and the checkpoints, until one of Copies is outdated.
	WasObsolete bool `toml:"was_obsolete,omitempty"`
}

// PutPredecessor records that the archive replaces previous at replacedAt, unless that has the same location or none.
func (a *Archive) PutPredecessor(ctx context.Context, previous Settings, replacedAt hlc.Timestamp) error {
	if previous.Location == "" || previous.HasLocationOf(a.settings) {
		return nil
	}
	return a.putRecord(ctx, predecessorRecord{Settings: previous}, replacedAt)
}

func (a *Archive) putRecord(ctx context.Context, record predecessorRecord, replacedAt hlc.Timestamp) error {
	encoded, err := tomlfile.Encode(record)
	if err != nil {
		return err
	}
	return a.putObject(ctx, a.getRecordName(replacedAt), encoded)
}

func (a *Archive) getRecordName(replacedAt hlc.Timestamp) string {
	return a.getWorldPath(predecessorDirectory, fmt.Sprintf("%019d", replacedAt))
}

// listPredecessors returns the direct predecessors from the latest on, and opens none.
func (a *Archive) listPredecessors(ctx context.Context) (listed []predecessor, err error) {
	names, err := a.store.List(ctx, a.getWorldPath(predecessorDirectory), "")
	for _, name := range slices.Backward(names) {
		if replacedAt, err := strconv.ParseInt(name, 10, 64); err == nil {
			listed = append(listed, predecessor{recordName: a.getWorldPath(predecessorDirectory, name), replacedAt: hlc.Timestamp(replacedAt), successor: a})
		}
	}
	return listed, err
}

func (a *Archive) loadRecord(ctx context.Context, previous predecessor) (record predecessorRecord, err error) {
	encoded, err := a.getObject(ctx, previous.recordName)
	if err == nil {
		err = tomlfile.DecodeVersioned(encoded, settingsFormatVersion, &record)
	}
	return record, err
}

// openPredecessors returns each direct or indirect predecessor once, as its latest record describes it. It passes timeout to openReachable.
func (a *Archive) openPredecessors(ctx context.Context, timeout time.Duration) (opened []predecessor, err error) {
	pending, err := a.listPredecessors(ctx)
	if err != nil {
		return nil, err
	}
	visitedIDs := map[string]bool{a.settings.getLocationID(): true}
	for len(pending) > 0 {
		slices.SortStableFunc(pending, func(first, second predecessor) int { return cmp.Compare(second.replacedAt, first.replacedAt) })
		previous := pending[0]
		pending = pending[1:]
		var indirect []predecessor
		previous.predecessorRecord, err = previous.successor.loadRecord(ctx, previous)
		if err == nil && visitedIDs[previous.getLocationID()] {
			continue
		} else if err == nil {
			visitedIDs[previous.getLocationID()] = true
			if previous.archive, err = openReachable(ctx, previous.Settings, timeout); err == nil {
				err = previous.removeOutdatedCopies(ctx)
			}
			if err == nil {
				indirect, err = previous.archive.listPredecessors(ctx)
			}
		}
		if err != nil {
			previous.archive, previous.err = nil, fmt.Errorf("cannot read location=%q, which the archive had until %s: %w", previous.Location, FormatTime(previous.replacedAt), err)
		}
		opened, pending = append(opened, previous), append(pending, indirect...)
	}
	a.markObsoletePredecessors(ctx, opened)
	return opened, ctx.Err()
}

// openReachable is Open for a location that must list a topology within timeout. The result repeats failed requests as long.
func openReachable(ctx context.Context, settings Settings, timeout time.Duration) (*Archive, error) {
	opened, err := Open(settings)
	if err != nil {
		return nil, err
	}
	opened = opened.withRetries(timeout, objectstore.IsTransient)
	ctx, cancel := context.WithTimeout(ctx, timeout)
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
	opened.predecessors, err = opened.openPredecessors(ctx, predecessorTimeout)
	// A predecessor may be gone, so only one that the latest state needs is worth the whole retryTimeout.
	if slices.ContainsFunc(opened.predecessors, func(previous predecessor) bool { return objectstore.IsTransient(previous.err) }) && opened.lacksCheckpoint(ctx) {
		opened.predecessors, err = opened.openPredecessors(ctx, retryTimeout-predecessorTimeout)
	}
	if err != nil {
		return nil, err
	}
	return opened.joinPredecessors(warn), nil
}

// lacksCheckpoint reports whether a shard is known to have no checkpoint.
func (a *Archive) lacksCheckpoint(ctx context.Context) bool {
	world, err := a.LoadWorld(ctx)
	return err == nil && slices.ContainsFunc(world.Regions.ListShards(), func(shard topology.ShardID) bool {
		positions, err := a.listCheckpoints(ctx, shard)
		return err == nil && len(positions) == 0
	})
}

// joinPredecessors returns a view of the archive that also has the objects of its readable predecessors, and calls warn for the others.
func (a *Archive) joinPredecessors(warn func(message string)) *Archive {
	opened := new(*a)
	union := unionStore{Store: opened.directStore, current: opened}
	for _, previous := range opened.predecessors {
		if previous.err != nil && previous.isObsolete {
			warn(previous.err.Error() + "; that location matters only if a cell that was down has since run with the earlier archive.toml")
		} else if previous.err != nil {
			warn(previous.err.Error())
		} else {
			union.predecessors = append(union.predecessors, previous.archive)
		}
	}
	opened.store = objectstore.WithRetries(union, retryTimeout, objectstore.IsTransient)
	return opened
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

// HasRecentUpload reports whether the location of settings is readable, and one of shards has uploaded to it since stallTimeout before now.
func HasRecentUpload(ctx context.Context, settings Settings, shards []topology.ShardID, now hlc.Timestamp) bool {
	opened, err := openReachable(ctx, settings, predecessorTimeout)
	return err == nil && slices.ContainsFunc(shards, func(shard topology.ShardID) bool {
		var recent []segment
		if err == nil {
			recent, err = opened.listSegments(ctx, shard, Position{Timestamp: now.Add(-stallTimeout)}.String())
		}
		return len(recent) > 0
	})
}
