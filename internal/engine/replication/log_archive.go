package replication

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// encodedEntryOverheadBytes is an estimate of a stored entry's size without its data.
const encodedEntryOverheadBytes = 6

var (
	archiveSummaryKey = []byte{kv.SpaceReplica, 'A'}
	// archivePagePrefix and the index of its last entry map to an archivePage.
	archivePagePrefix = []byte{kv.SpaceReplica, 'P'}
)

// logArchive describes the committed entries that a replica keeps in its store,
// because another replica lacks them. Each checkpoint adds those that it covers,
// so the shared log is recycled as usual. It is empty while all replicas keep up.
type logArchive struct {
	// lastIndex is the last entry that memory need not keep.
	lastIndex uint64
	sizeBytes int
}

// archivePage is consecutive entries, and the position before them.
type archivePage struct {
	previous position
	entries  []*raftpb.Entry
}

func (p archivePage) getLast() position { return getPosition(p.entries[len(p.entries)-1]) }

func formatArchivePageKey(lastIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(archivePagePrefix), lastIndex)
}

func loadLogArchive(reader kv.Reader) (logArchive, error) {
	value, err := reader.Get(archiveSummaryKey)
	if value == nil {
		return logArchive{}, err
	}
	decoder := wire.NewDecoder(value)
	archive := logArchive{lastIndex: decoder.ReadUvarint(), sizeBytes: int(decoder.ReadUvarint())}
	return archive, decoder.Err()
}

func (h *Host) hasVersion2() bool { return h.world.GetClusterVersion() >= format.Version2 }

// archiveUpdate is one checkpoint's change to the archive.
type archiveUpdate struct {
	deletesPages bool
	added        archivePage
	result       logArchive
}

// updateArchive returns the change to store with the checkpoint at checkpointIndex.
// An archive that exceeds its limit starts again: the replica that it was kept for
// needs its first page, so the later ones are of no use alone.
func (g *group) updateArchive(checkpointIndex uint64) archiveUpdate {
	archive := &g.data.archive
	firstIndex, err := g.log.FirstIndex()
	mustSucceed(err)
	var update archiveUpdate
	previousIndex := max(g.replicatedIndex, archive.lastIndex, firstIndex-1)
	if g.host.hasVersion2() && g.replicatedIndex < g.laggedCommit && previousIndex < checkpointIndex {
		entries, err := g.log.Entries(previousIndex+1, checkpointIndex+1, math.MaxUint64)
		mustSucceed(err)
		update.added = archivePage{position{g.log.getTerm(previousIndex), previousIndex}, slices.Clone(entries)}
	}
	addedBytes := sumDataBytes(update.added.entries) + len(update.added.entries)*encodedEntryOverheadBytes
	limitBytes := g.host.config.Tuning.ArchivedLogBytes / len(g.host.groups)
	if g.replicatedIndex >= archive.lastIndex || archive.sizeBytes+addedBytes > limitBytes {
		update.deletesPages, archive.sizeBytes = archive.sizeBytes > 0, 0
	}
	if addedBytes > 0 {
		archive.lastIndex = checkpointIndex
	}
	if addedBytes > limitBytes {
		update.added, addedBytes = archivePage{}, 0
	}
	archive.sizeBytes += addedBytes
	update.result = *archive
	return update
}

// toBatch runs off the event loop.
func (u archiveUpdate) toBatch(pageSizeBytes int) *kv.Batch {
	batch := &kv.Batch{}
	if u.deletesPages {
		batch.Delete(archiveSummaryKey)
		batch.DeleteRange(archivePagePrefix, kv.GetPrefixEnd(archivePagePrefix))
	}
	if len(u.added.entries) > 0 {
		batch.Set(archiveSummaryKey, appendUvarints(nil, u.result.lastIndex, uint64(u.result.sizeBytes)))
	}
	for rest := u.added; len(rest.entries) > 0; {
		count, sizeBytes := 0, 0
		for ; count < len(rest.entries) && sizeBytes < pageSizeBytes; count++ {
			sizeBytes += len(rest.entries[count].GetData()) + encodedEntryOverheadBytes
		}
		page := archivePage{rest.previous, rest.entries[:count]}
		value := page.previous.appendTo(make([]byte, 0, sizeBytes+messageOverheadBytes))
		batch.SetShared(formatArchivePageKey(page.getLast().index), appendEntries(value, page.entries))
		rest = archivePage{page.getLast(), rest.entries[count:]}
	}
	return batch
}

// readArchivePage returns the entries after previousIndex of the first page that has
// any. There is a gap before them if the archive lacks the first one.
func readArchivePage(store kv.Reader, prefix []byte, previousIndex uint64) (archivePage, error) {
	var stored []byte
	err := store.Scan(slices.Concat(prefix, formatArchivePageKey(previousIndex+1)), kv.GetPrefixEnd(slices.Concat(prefix, archivePagePrefix)),
		func(_, value []byte) bool {
			stored = slices.Clone(value)
			return false
		})
	if err != nil || stored == nil {
		return archivePage{}, err
	}
	decoder := wire.NewDecoder(stored)
	page := archivePage{previous: readPosition(&decoder)}
	if page.entries = readEntries(&decoder, page.previous.index+1); decoder.Err() != nil {
		return archivePage{}, fmt.Errorf("archived log after index=%d: %w", previousIndex, decoder.Err())
	}
	if previousIndex > page.previous.index {
		skippedCount := previousIndex - page.previous.index
		page = archivePage{getPosition(page.entries[skippedCount-1]), page.entries[skippedCount:]}
	}
	return page, nil
}
