package archive

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// An append-only chunk outlives the log from which it could be rebuilt, so it has a duplicate with the same name in duplicateDirectory.
// Restores and repairs read either. An Uploader reads only the object that it names, so that it notices and repairs each loss.

// getTwinPath returns the path of a chunk's duplicate, or of a duplicate's chunk, or "" for any other object.
func getTwinPath(objectPath string) string {
	directory := path.Dir(objectPath)
	switch path.Base(directory) {
	case chunkDirectory:
		return path.Join(path.Dir(directory), duplicateDirectory, path.Base(objectPath))
	case duplicateDirectory:
		return path.Join(path.Dir(directory), chunkDirectory, path.Base(objectPath))
	}
	return ""
}

// getCompressedObject is downloadObject, but replaces an unreadable chunk or duplicate by the other, unless ignoresDuplicates is set.
func (a *Archive) getCompressedObject(ctx context.Context, name string) ([]byte, error) {
	compressed, err := a.downloadObject(ctx, name)
	twinPath := getTwinPath(name)
	if a.ignoresDuplicates || twinPath == "" || !errors.Is(err, ErrUnreadable) {
		return compressed, err
	}
	compressed, twinErr := a.downloadObject(ctx, twinPath)
	if errors.Is(twinErr, ErrUnreadable) {
		a.damage.removeObject(twinPath) // Most chunks have no duplicate, and messages should name the requested object.
		return nil, err
	}
	a.damage.removeObject(name)
	return compressed, twinErr
}

// listChunks returns the names that getCompressedObject may read.
func (a *Archive) listChunks(ctx context.Context, shard topology.ShardID) (chunkNames, error) {
	names, err := a.store.List(ctx, a.getShardPath(shard, chunkDirectory), "")
	if err != nil || a.ignoresDuplicates {
		return names, err
	}
	duplicates, err := a.store.List(ctx, a.getShardPath(shard, duplicateDirectory), "")
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, duplicates)))), err
}

// listAppendOnlyChunks returns the names of the chunks that need a duplicate.
func (m *manifest) listAppendOnlyChunks() (names []string) {
	for _, part := range m.chunks {
		if part.isAppendOnly {
			names = append(names, part.name)
		}
	}
	return names
}

// scrubDuplicate stores the duplicate of a chunk with the content compressed, unless that is readable. It returns the error of a damaged one as lossErr.
// A missing one is no loss: an earlier release and a cell's restore store none.
func (a *Archive) scrubDuplicate(ctx context.Context, chunkPath string, compressed []byte) (lossErr, err error) {
	duplicatePath := getTwinPath(chunkPath)
	if _, err = a.downloadObject(ctx, duplicatePath); !errors.Is(err, ErrUnreadable) {
		return nil, err
	} else if errors.Is(err, errDamaged) {
		lossErr = err
	}
	return lossErr, a.putCompressedObject(ctx, duplicatePath, compressed)
}
