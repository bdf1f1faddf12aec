package catchup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

const (
	senderNode, receiverNode topology.NodeID = 1, 2
	tickInterval                             = 50 * time.Millisecond
)

// testLink is the Environment of two nodes. Each step takes a millisecond.
type testLink struct {
	now              time.Duration
	events           map[time.Duration][]func()
	sender, receiver *Transfers
	// listDelays returns the delay of each copy of a message that arrives.
	listDelays func(Message) []time.Duration
	openSink   func() Sink
	chunkCount int
}

func newTestLink() *testLink {
	link := &testLink{events: map[time.Duration][]func(){}, listDelays: func(Message) []time.Duration { return []time.Duration{0} }}
	link.sender = NewTransfers(Config{Environment: link, Store: memory.NewStore(), History: testLayout{}, ChunkBytes: 16})
	link.receiver = NewTransfers(Config{Environment: link, Store: memory.NewStore()})
	return link
}

func (l *testLink) GetTime() time.Duration { return l.now }

func (l *testLink) schedule(delay time.Duration, run func()) {
	at := l.now + time.Millisecond + delay.Truncate(time.Millisecond)
	l.events[at] = append(l.events[at], run)
}

func (l *testLink) RunTask(_ executor.Queue, work func() error, done func()) {
	l.schedule(0, func() {
		if err := work(); err != nil {
			panic(err)
		}
		done()
	})
}

func (l *testLink) Send(_ topology.NodeID, _ topology.ShardID, message Message) {
	for _, delay := range l.listDelays(message) {
		decoder := wire.NewDecoder(message.AppendTo(nil))
		l.schedule(delay, func() { l.sender.ReceiveAcknowledgement(receiverNode, ReadAcknowledgement(&decoder)) })
	}
}

func (l *testLink) SendBulk(_ topology.NodeID, _ topology.ShardID, _ int, message Message) {
	l.chunkCount++
	for _, delay := range l.listDelays(message) {
		decoder := wire.NewDecoder(message.AppendTo(nil))
		l.schedule(delay, func() {
			l.receiver.ReceiveChunk(Key{Peer: senderNode}, ReadChunk(&decoder), CurrentEncoding{}, func(*Receiver) Sink { return l.openSink() })
		})
	}
}

func (l *testLink) runFor(duration time.Duration) {
	for end := l.now + duration; l.now < end; {
		if l.now += time.Millisecond; l.now%tickInterval == 0 {
			l.sender.Tick()
			l.receiver.Tick()
		}
		for _, run := range l.events[l.now] {
			run()
		}
		delete(l.events, l.now)
	}
}

var errRunning = errors.New("the transfer is running")

// startTransfer returns the location of the transfer's result.
func (l *testLink) startTransfer(source Source, sink Sink) *error {
	result := errRunning
	l.openSink = func() Sink { return sink }
	l.sender.StartSender(Transfer{Key: Key{Peer: receiverNode}, Source: source, Encoding: CurrentEncoding{}, OnEnd: func(err error) { result = err }})
	return &result
}

// countingSource sends the numbers below count, each in a payload of at least paddingBytes.
type countingSource struct{ count, paddingBytes, closeCount int }

func (s *countingSource) Read(chunk *Chunk, done func(error)) {
	chunk.Payload, chunk.IsLast = append(make([]byte, s.paddingBytes), byte(chunk.Sequence)), int(chunk.Sequence) == s.count-1
	done(nil)
}

func (s *countingSource) Close() { s.closeCount++ }

type recordingSink struct {
	stored     []byte
	isBlocked  bool
	storeError error
	causes     []error
}

func (s *recordingSink) CanStore() bool    { return !s.isBlocked }
func (s *recordingSink) Close(cause error) { s.causes = append(s.causes, cause) }

func (s *recordingSink) Store(chunk *Chunk, done func(error)) {
	s.stored = append(s.stored, chunk.Payload[len(chunk.Payload)-1])
	done(s.storeError)
}

func (s *recordingSink) requireComplete(t *testing.T, count int) {
	t.Helper()
	var expected []byte
	for number := range count {
		expected = append(expected, byte(number))
	}
	if !slices.Equal(s.stored, expected) || !slices.Equal(s.causes, []error{nil}) {
		t.Errorf("the sink has chunks=%v and causes=%v; expected each of %d in order, and one nil", s.stored, s.causes, count)
	}
}

func TestChunksArriveOnceAndInOrderOnAnUnreliableLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		link, random, source, sink := newTestLink(), rand.New(rand.NewPCG(seed, 0)), &countingSource{count: 100}, &recordingSink{}
		link.listDelays = func(Message) (delays []time.Duration) {
			for range []int{0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2}[random.IntN(16)] {
				delays = append(delays, time.Duration(random.Int64N(int64(30*time.Millisecond))))
			}
			return delays
		}
		result := link.startTransfer(source, sink)
		if link.runFor(30 * time.Second); *result != nil || source.closeCount != 1 {
			t.Errorf("seed=%d: result=%v and close_count=%d; expected nil and 1", seed, *result, source.closeCount)
		}
		sink.requireComplete(t, source.count)
	}
}

func TestLostChunkIsRepeatedOnceBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	link, sink := newTestLink(), &recordingSink{}
	link.listDelays = func(message Message) []time.Duration {
		if _, isChunk := message.(*Chunk); isChunk && link.chunkCount == 6 {
			return nil
		}
		return []time.Duration{0}
	}
	result := link.startTransfer(&countingSource{count: 20}, sink)
	if link.runFor(MinRetransmitDelay); *result != nil || link.chunkCount != 21 {
		t.Errorf("result=%v after chunk_count=%d; expected nil after 21", *result, link.chunkCount)
	}
	sink.requireComplete(t, 20)
}

func TestBlockedSinkHoldsTheWindowWithoutATimeout(t *testing.T) {
	t.Parallel()
	link, sink := newTestLink(), &recordingSink{isBlocked: true}
	result := link.startTransfer(&countingSource{count: 20}, sink)
	if link.runFor(MinRetransmitDelay); link.chunkCount != windowChunkCount {
		t.Errorf("chunk_count=%d; expected the window of %d", link.chunkCount, windowChunkCount)
	}
	link.runFor(4 * Timeout)
	sink.isBlocked = false
	if link.runFor(time.Second); *result != nil {
		t.Errorf("result=%v; expected nil", *result)
	}
	sink.requireComplete(t, 20)
}

func TestBothSidesLearnWhyATransferEnded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		interrupt func(*testLink, *recordingSink)
		expected  error
	}{
		"rejection": {func(_ *testLink, sink *recordingSink) { sink.storeError = fmt.Errorf("test: %w", ErrRejected) }, ErrRejected},
		"abortion":  {func(link *testLink, _ *recordingSink) { link.receiver.receivers[0].Abort() }, ErrAborted},
		"partition": {func(link *testLink, _ *recordingSink) { link.listDelays = func(Message) []time.Duration { return nil } }, ErrTimeout},
		"restart": {func(link *testLink, _ *recordingSink) {
			clear(link.events)
			link.sender.ForgetPeer(receiverNode)
			link.receiver.ForgetPeer(senderNode)
		}, ErrAborted},
	} {
		link, source, sink := newTestLink(), &countingSource{count: 200}, &recordingSink{}
		result := link.startTransfer(source, sink)
		link.runFor(tickInterval + 10*time.Millisecond)
		test.interrupt(link, sink)
		link.runFor(Timeout + time.Second)
		if !errors.Is(*result, test.expected) || len(sink.causes) != 1 || !errors.Is(sink.causes[0], test.expected) || source.closeCount != 1 {
			t.Errorf("%s: result=%v, causes=%v and close_count=%d; expected %v once on each side", name, *result, sink.causes, source.closeCount, test.expected)
		}
	}
}

func TestLaterTransferReplacesTheEarlierOne(t *testing.T) {
	t.Parallel()
	link, earlier, later := newTestLink(), &recordingSink{}, &recordingSink{}
	link.listDelays = func(Message) []time.Duration { return []time.Duration{0, 2 * tickInterval} }
	earlierResult := link.startTransfer(&countingSource{count: 200}, earlier)
	link.runFor(tickInterval + 10*time.Millisecond)
	laterResult := link.startTransfer(&countingSource{count: 200}, later)
	if link.runFor(time.Second); !errors.Is(*earlierResult, ErrAborted) || !slices.Equal(earlier.causes, []error{ErrAborted}) || *laterResult != nil {
		t.Errorf("the results are %v and %v, with causes=%v; expected only the earlier transfer to be aborted", *earlierResult, *laterResult, earlier.causes)
	}
	later.requireComplete(t, 200)
}

func TestSenderKeepsToTheBudget(t *testing.T) {
	t.Parallel()
	link := newTestLink()
	link.startTransfer(&countingSource{count: 200, paddingBytes: budgetBytesPerTick / 8}, &recordingSink{})
	if link.runFor(3*tickInterval - time.Millisecond); link.chunkCount != 16 {
		t.Errorf("two ticks sent chunk_count=%d; expected 16", link.chunkCount)
	}
}
