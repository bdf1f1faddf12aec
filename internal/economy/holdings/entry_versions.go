package holdings

import (
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A stream that starts after a player's version must know that no pruned entry has a later one. The next
// version's entry shows that, but some changes have none. Those record the version that has preceded them.

// entryVersion says that a player's ledger entry of sequence has version, or an earlier one.
type entryVersion struct{ sequence, version uint64 }

// EntryVersions has the last of a player's entries that a change without an entry has followed,
// and the last earlier one that was already pruned when it was replaced.
type EntryVersions struct{ latest, pruned entryVersion }

// FindVersion returns an upper bound on the version of the player's entry of sequence, or zero.
func (e EntryVersions) FindVersion(sequence uint64) uint64 {
	for _, known := range [...]entryVersion{e.latest, e.pruned} {
		if known.sequence == sequence {
			return known.version
		}
	}
	return 0
}

// GetEntryVersions returns those of owner, which may be empty.
func (h *Holdings) GetEntryVersions(owner *Player) EntryVersions {
	if row := h.entryVersions.Find(owner.Key); row != nil {
		return row.Value
	}
	return EntryVersions{}
}

// RecordChangeWithoutEntry follows a write that has raised the version of owner from previousVersion, and appended no entry.
// Only a lease is recorded while the last entry is retained, so that frequent writes store nothing.
func (h *Holdings) RecordChangeWithoutEntry(owner *Player, previousVersion uint64, isLease bool) {
	head, firstRetained := owner.Value.LedgerHead, h.Ledger.GetView().FirstSequence
	if h.context.Superseded.OmitsEntryVersions || head == 0 || head >= firstRetained && !isLease {
		return
	}
	row := h.entryVersions.Find(owner.Key)
	if row == nil {
		row = h.entryVersions.Insert(owner.Key)
	} else if row.Value.latest.sequence == head {
		return
	}
	versions := h.entryVersions.Edit(row)
	if versions.latest.sequence < firstRetained {
		versions.pruned = versions.latest
	}
	versions.latest = entryVersion{head, previousVersion}
}

func appendEntryVersions(buffer []byte, source *records.Row[EntryVersions]) []byte {
	latest, pruned := source.Value.latest, source.Value.pruned
	return records.AppendIntegers(buffer, latest.sequence, latest.version, pruned.sequence, pruned.version)
}

func loadEntryVersions(decoder *wire.Decoder, target *records.Row[EntryVersions]) {
	target.Value.latest = entryVersion{decoder.ReadUvarint(), decoder.ReadUvarint()}
	target.Value.pruned = entryVersion{decoder.ReadUvarint(), decoder.ReadUvarint()}
}
