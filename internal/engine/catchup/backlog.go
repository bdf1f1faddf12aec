package catchup

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// Backlog is the entries up to a snapshot's index that an upload still needs. They become
// the Archive of the recipient, which may be the only replica left to upload them.
type Backlog struct {
	// PreviousIndex precedes the entries.
	PreviousIndex uint64
	// InMemory has those that follow the sender's Archive.
	InMemory Page
}

// BacklogKeys are those that a Backlog adds to a snapshot.
var BacklogKeys = kv.Ranges{kv.NewPrefixRange(archiveSummaryKey...), ArchiveKeys}

// backlogSource adds a Backlog to the records of a snapshot.
type backlogSource struct {
	// unreadKeys and unsent are what remains of the stored pages, and of those in memory.
	unreadKeys kv.Ranges
	unsent     Page
	result     Archive
}

// newBacklogSource takes the Archive in the snapshot.
func newBacklogSource(backlog Backlog, stored Archive) *backlogSource {
	source := &backlogSource{unsent: backlog.InMemory.skipThrough(stored.LastIndex), result: Archive{LastIndex: stored.LastIndex}}
	if stored.SizeBytes > 0 {
		source.unreadKeys = kv.Ranges{{Lower: formatPageKey(backlog.PreviousIndex + 1), Upper: ArchiveKeys.Upper}}
	}
	return source
}

// appendRecords appends the next pages until payload has limitBytes, and the summary after the last one.
func (b *backlogSource) appendRecords(payload replicastore.Records, snapshot kv.Reader, limitBytes int) (_ replicastore.Records, isDone bool, err error) {
	startBytes := len(payload)
	for len(b.unreadKeys) > 0 && len(payload) < limitBytes && err == nil {
		var covered kv.Range
		payload, covered, err = payload.AppendRange(snapshot, b.unreadKeys[0], limitBytes)
		b.unreadKeys = b.unreadKeys.Subtract(covered)
	}
	if len(b.unsent.Entries) > 0 && len(payload) < limitBytes {
		var page Page
		page, b.unsent = b.unsent.split(limitBytes - len(payload))
		payload, b.result.LastIndex = payload.Append(formatPageKey(page.GetLast().Index), page.encode()), page.GetLast().Index
	}
	b.result.SizeBytes += len(payload) - startBytes
	if isDone = len(b.unreadKeys)+len(b.unsent.Entries) == 0; isDone && b.result.SizeBytes > 0 {
		payload = payload.Append(archiveSummaryKey, b.result.encode())
	}
	return payload, isDone, err
}

func (a Archive) encode() []byte { return wire.AppendUvarints(nil, a.LastIndex, uint64(a.SizeBytes)) }
