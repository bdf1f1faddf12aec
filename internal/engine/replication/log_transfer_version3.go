package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// maxUnappliedPageCount bounds the memory of a follower that receives faster than it applies.
const maxUnappliedPageCount = 32

// version3LogTransfer sends the archived log as ordinary appends of committed entries. One page
// is in flight at a time, because a follower rejects a page that overtakes another.
type version3LogTransfer struct {
	catchUp *catchUp
	// hasMatch is set by the follower's first acknowledgement.
	hasMatch              bool
	matchIndex, sentIndex uint64
	// gapEnd is the index before the last page that was sent. If it is above matchIndex,
	// the follower may have the entries in between without knowing that they are committed.
	gapEnd uint64
	// pageEnds has the last index of each page that was sent and is not applied yet.
	pageEnds             []uint64
	isReading, isStopped bool
	transmittedAt        time.Duration
	// pageEnd is that of the last page that was sent, and isProbing is set once a probe has followed it.
	pageEnd    position
	isProbing  bool
	probeDelay time.Duration
}

func startVersion3LogTransfer(c *catchUp) logTransfer { return &version3LogTransfer{catchUp: c} }

func (t *version3LogTransfer) stop() { t.isStopped = true }

func (t *version3LogTransfer) tick() {
	switch follower := t.catchUp.follower; {
	case !follower.hasRespondedWithin(catchup.Timeout):
		t.catchUp.returnToRaft()
	case follower.group.host.now-t.transmittedAt < t.probeDelay:
	case !t.hasMatch:
		// A follower answers an append before its commit index with that index.
		t.transmitProbe(position{})
	case t.sentIndex > t.matchIndex:
		// The page may only be queued. An empty append behind it is rejected if it is lost.
		t.transmitProbe(t.pageEnd)
	}
	t.readNextPage()
}

func (t *version3LogTransfer) transmitProbe(previous position) {
	t.transmit(catchup.Page{Previous: previous})
	t.isProbing, t.probeDelay = true, min(max(2*t.probeDelay, catchup.MinRetransmitDelay), catchup.MaxRetransmitDelay)
}

func (t *version3LogTransfer) transmit(page catchup.Page) {
	g, address := t.catchUp.follower.group, t.catchUp.getAddress()
	g.host.sendBulk(address.To.GetNode(), replicastore.SumDataBytes(page.Entries), raftMessage{g.shard, page.ToAppend(address)})
	t.transmittedAt = g.host.now
}

func (t *version3LogTransfer) receiveAppendResponse(response *raftpb.Message) {
	index := response.GetIndex()
	switch {
	case !response.GetReject():
		if t.hasMatch = true; index > t.matchIndex {
			t.matchIndex, t.sentIndex, t.transmittedAt = index, max(t.sentIndex, index), t.catchUp.follower.group.host.now
		}
	case index <= t.matchIndex:
	case index == t.gapEnd:
		t.catchUp.startSnapshot()
	case t.isProbing && index == t.sentIndex:
		t.sentIndex = t.matchIndex
		t.pageEnds = slices.DeleteFunc(t.pageEnds, func(end uint64) bool { return end > t.matchIndex })
	}
	t.readNextPage()
}

func (t *version3LogTransfer) isWindowFull() bool {
	t.pageEnds = slices.DeleteFunc(t.pageEnds, func(end uint64) bool { return end <= t.catchUp.follower.status.appliedIndex })
	return t.sentIndex > t.matchIndex || len(t.pageEnds) >= maxUnappliedPageCount
}

func (t *version3LogTransfer) readNextPage() {
	g := t.catchUp.follower.group
	if t.isStopped || t.isReading || !t.hasMatch || !g.host.transfers.HasBudget() || t.isWindowFull() {
		return
	}
	t.isReading = true
	previousIndex, prefix := t.sentIndex, g.data.reader.Prefix
	var page catchup.Page
	// This queue orders the read after the writes of all pages that memory has dropped.
	g.host.runTask(executor.QueueStore, func() (err error) {
		page, err = catchup.LoadPage(g.host.config.Store, prefix, previousIndex)
		return err
	}, func() {
		switch t.isReading = false; {
		case t.isStopped:
		case previousIndex != t.sentIndex:
			t.readNextPage()
		case len(page.Entries) > 0:
			t.gapEnd, t.sentIndex = page.Previous.Index, page.GetLast().Index
			t.pageEnds = append(t.pageEnds, t.sentIndex)
			t.pageEnd, t.isProbing, t.probeDelay = page.GetLast(), false, catchup.MinRetransmitDelay
			g.host.transfers.ChargeBudget(replicastore.SumDataBytes(page.Entries))
			t.transmit(page)
		default:
			t.catchUp.startSnapshot()
		}
	})
}
