package catchup

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// maxUnappliedChunkCount bounds the memory of a follower that receives faster than it applies.
const maxUnappliedChunkCount = 256

// ErrNotArchived means that the archive ends before the entries that the leader has in memory.
var ErrNotArchived = errors.New("the archive lacks the next entries")

// logSource reads the archive, until the leader's memory has the rest. A payload is a Page.
type logSource struct {
	config        *Config
	prefix        []byte
	getFirstIndex func() uint64
	// unsent is the rest of the last page that was loaded.
	unsent Page
}

// NewLogSource returns the source of a transfer of KindLog, which sends the entries after previousIndex
// from the generation with prefix. getFirstIndex returns the first entry that is in memory.
func (t *Transfers) NewLogSource(prefix []byte, previousIndex uint64, getFirstIndex func() uint64) Source {
	return &logSource{&t.config, prefix, getFirstIndex, Page{Previous: replicastore.Position{Index: previousIndex}}}
}

// Read implements Source.
func (s *logSource) Read(chunk *Chunk, done func(error)) {
	previousIndex := s.unsent.Previous.Index
	if len(s.unsent.Entries) > 0 {
		s.fillChunk(chunk)
		done(nil)
		return
	}
	if previousIndex+1 >= s.getFirstIndex() {
		// A follower answers an empty append before its commit index with that index, from which Raft resumes.
		chunk.Payload, chunk.IsLast = Page{}.encode(), true
		done(nil)
		return
	}
	// This queue orders the read after the writes of all pages that memory has dropped.
	s.config.Environment.RunTask(executor.QueueStore, func() (err error) {
		s.unsent, err = LoadPage(s.config.Store, s.prefix, previousIndex)
		return err
	}, func() {
		if len(s.unsent.Entries) == 0 {
			done(ErrNotArchived)
			return
		}
		s.fillChunk(chunk)
		done(nil)
	})
}

func (s *logSource) fillChunk(chunk *Chunk) {
	var page Page
	page, s.unsent = s.unsent.split(s.config.ChunkBytes)
	chunk.Payload, chunk.DataBytes = page.encode(), replicastore.SumDataBytes(page.Entries)
}

// Close implements Source.
func (*logSource) Close() {}

// Follower is the replica that receives archived log.
type Follower interface {
	// CanAppend is false while the replica would drop an append.
	CanAppend() bool
	// Append handles a leader's append.
	Append(*raftpb.Message)
	GetCommitIndex() uint64
	GetAppliedIndex() uint64
}

// logSink acknowledges a chunk before it is durable. That only opens the window: the
// leader counts on an entry once Raft's own response has reported it.
type logSink struct {
	follower Follower
	// unappliedIndexes has the last index of each chunk that is not applied yet.
	unappliedIndexes []uint64
}

// NewLogSink returns the sink of a transfer of KindLog.
func NewLogSink(follower Follower) Sink { return &logSink{follower: follower} }

// CanStore implements Sink.
func (s *logSink) CanStore() bool {
	appliedIndex := s.follower.GetAppliedIndex()
	s.unappliedIndexes = slices.DeleteFunc(s.unappliedIndexes, func(index uint64) bool { return index <= appliedIndex })
	return len(s.unappliedIndexes) < maxUnappliedChunkCount && s.follower.CanAppend()
}

// Store implements Sink.
func (s *logSink) Store(chunk *Chunk, done func(error)) {
	page, err := decodePage(chunk.Payload)
	if err != nil {
		done(err)
		return
	}
	// Raft ignores the whole of an append that starts before its commit index.
	s.follower.Append(page.skipThrough(s.follower.GetCommitIndex()).ToAppend(chunk.Address))
	if s.unappliedIndexes = append(s.unappliedIndexes, page.GetLast().Index); s.follower.GetCommitIndex() < page.GetLast().Index {
		err = ErrRejected
	}
	done(err)
}

// Close implements Sink.
func (*logSink) Close(error) {}
