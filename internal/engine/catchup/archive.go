package catchup

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// encodedEntryOverheadBytes is an estimate of a stored entry's size without its data.
const encodedEntryOverheadBytes = 6

var (
	archiveSummaryKey = []byte{kv.SpaceReplica, 'A'}
	// archivePagePrefix and the index of its last entry map to a Page.
	archivePagePrefix = []byte{kv.SpaceReplica, 'P'}
	// ArchiveKeys are those of a generation's pages. A gap in them only makes the replica that needs it ask for a snapshot.
	ArchiveKeys = kv.NewPrefixRange(archivePagePrefix...)
)

// Archive describes the committed entries that a replica keeps in its store,
// because another replica lacks them. Each checkpoint adds those that it covers,
// so the shared log is recycled as usual. It is empty while all replicas keep up.
type Archive struct {
	// LastIndex is the last entry that memory need not keep.
	LastIndex uint64
	SizeBytes int
}

// LoadArchive returns the zero value if the generation has no archive.
func LoadArchive(reader kv.Reader) (Archive, error) {
	value, err := reader.Get(archiveSummaryKey)
	if value == nil {
		return Archive{}, err
	}
	decoder := wire.NewDecoder(value)
	archive := Archive{LastIndex: decoder.ReadUvarint(), SizeBytes: int(decoder.ReadUvarint())}
	return archive, decoder.Err()
}

// ArchiveUpdate is one checkpoint's change to the archive.
type ArchiveUpdate struct {
	// HasOverflowed means that the update deletes pages that a replica still needs.
	HasOverflowed bool
	deletesPages  bool
	added         Page
	result        Archive
}

// Update adds a page, which may be empty, and deletes the earlier ones if every replica has replicatedIndex.
// An archive that exceeds limitBytes starts again: the replica that it was kept for
// needs its first page, so the later ones are of no use alone.
func (a *Archive) Update(added Page, replicatedIndex uint64, limitBytes int) ArchiveUpdate {
	update := ArchiveUpdate{added: added}
	addedBytes := replicastore.SumDataBytes(added.Entries) + len(added.Entries)*encodedEntryOverheadBytes
	if replicatedIndex >= a.LastIndex || a.SizeBytes+addedBytes > limitBytes {
		update.deletesPages, a.SizeBytes = a.SizeBytes > 0, 0
		update.HasOverflowed = update.deletesPages && replicatedIndex < a.LastIndex
	}
	if addedBytes > 0 {
		a.LastIndex = added.GetLast().Index
	}
	if addedBytes > limitBytes {
		update.added, addedBytes = Page{}, 0
	}
	a.SizeBytes += addedBytes
	update.result = *a
	return update
}

// ToBatch returns the write to store with the checkpoint. It may run off the event loop.
func (u ArchiveUpdate) ToBatch(pageSizeBytes int) *kv.Batch {
	batch := &kv.Batch{}
	if u.deletesPages {
		batch.Delete(archiveSummaryKey)
		batch.DeleteRange(ArchiveKeys.Lower, ArchiveKeys.Upper)
	}
	if len(u.added.Entries) > 0 {
		batch.Set(archiveSummaryKey, u.result.encode())
	}
	for rest := u.added; len(rest.Entries) > 0; {
		var page Page
		page, rest = rest.split(pageSizeBytes)
		batch.SetShared(formatPageKey(page.GetLast().Index), page.encode())
	}
	return batch
}

func formatPageKey(lastIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(archivePagePrefix), lastIndex)
}

// Page is consecutive committed entries, and the position before them.
type Page struct {
	Previous replicastore.Position
	Entries  []*raftpb.Entry
}

// GetLast returns the position of the last entry, or Previous if there is none.
func (p Page) GetLast() replicastore.Position {
	if len(p.Entries) == 0 {
		return p.Previous
	}
	return replicastore.GetPosition(p.Entries[len(p.Entries)-1])
}

// split ends the first page with the entry that reaches sizeBytes.
func (p Page) split(sizeBytes int) (first, rest Page) {
	count := 0
	for ; count < len(p.Entries) && sizeBytes > 0; count++ {
		sizeBytes -= len(p.Entries[count].GetData()) + encodedEntryOverheadBytes
	}
	first = Page{p.Previous, p.Entries[:count]}
	return first, Page{first.GetLast(), p.Entries[count:]}
}

// skipThrough returns the page without the entries up to index.
func (p Page) skipThrough(index uint64) Page {
	count := min(max(index, p.Previous.Index), p.GetLast().Index) - p.Previous.Index
	return Page{Page{p.Previous, p.Entries[:count]}.GetLast(), p.Entries[count:]}
}

func (p Page) encode() []byte {
	capacityBytes := replicastore.SumDataBytes(p.Entries) + len(p.Entries)*encodedEntryOverheadBytes + 3*binary.MaxVarintLen64
	return replicastore.AppendEntries(p.Previous.AppendTo(make([]byte, 0, capacityBytes)), p.Entries)
}

func decodePage(encoded []byte) (Page, error) {
	decoder := wire.NewDecoder(encoded)
	page := Page{Previous: replicastore.ReadPosition(&decoder)}
	page.Entries = replicastore.ReadEntries(&decoder, page.Previous.Index+1)
	return page, decoder.Err()
}

// ToAppend returns the append by which a leader sends and commits the page.
func (p Page) ToAppend(address Address) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(address.From)), To: new(uint64(address.To)), Term: &address.Term,
		Index: &p.Previous.Index, LogTerm: &p.Previous.Term, Entries: p.Entries, Commit: new(p.GetLast().Index),
	}
}

// LoadPage returns the entries after previousIndex of the first page that has any, in the
// generation with prefix. There is a gap before them if the archive lacks the first one.
func LoadPage(store kv.Reader, prefix []byte, previousIndex uint64) (Page, error) {
	var stored []byte
	keys := replicastore.AddPrefix(prefix, kv.Range{Lower: formatPageKey(previousIndex + 1), Upper: ArchiveKeys.Upper})
	err := store.Scan(keys.Lower, keys.Upper, func(_, value []byte) bool {
		stored = slices.Clone(value)
		return false
	})
	if err != nil || stored == nil {
		return Page{}, err
	}
	page, err := decodePage(stored)
	if err != nil {
		return Page{}, fmt.Errorf("archived log after index=%d: %w", previousIndex, err)
	}
	return page.skipThrough(previousIndex), nil
}
