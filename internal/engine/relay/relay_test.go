package relay

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

const testSource, testDestination = topology.ShardID(1), topology.ShardID(2)

// testLink joins one Sender and one Receiver through a seeded, faulty network.
type testLink struct {
	t                *testing.T
	random           *rand.Rand
	faultProbability float64
	now              time.Duration
	outbox           *outbox.Outbox
	inbox            *outbox.Inbox
	sender           *Sender
	receiver         *Receiver
	deliveries       map[time.Duration][]func()
	appendedCounts   [outbox.LaneCount]uint64
	appliedCounts    [outbox.LaneCount]uint64
	sentMessageCount int
	// queueDelay is what pings report. It delays no segment.
	queueDelay time.Duration
	// commandCount and drainingShardCount are the arguments of Dequeue.
	commandCount, drainingShardCount int
	// paddingSizeBytes lengthens the messages of appendMessages.
	paddingSizeBytes int
}

func newTestLink(t *testing.T, seed uint64) *testLink {
	l := &testLink{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), outbox: outbox.New(testSource), inbox: outbox.NewInbox(),
		deliveries: map[time.Duration][]func(){}, drainingShardCount: 6,
	}
	l.sender, l.receiver = NewSender(testSource, l.outbox, l), NewReceiver(testDestination, l.inbox)
	return l
}

func (l *testLink) isFaulty() bool { return l.random.Float64() < l.faultProbability }

func (l *testLink) schedule(deliver func()) {
	for copyCount := 0; copyCount == 0 || copyCount < 3 && l.isFaulty(); copyCount++ {
		deliverAt := l.now + 125*time.Millisecond
		if l.isFaulty() {
			deliverAt += time.Duration(l.random.IntN(100)) * 5 * time.Millisecond
		}
		if !l.isFaulty() {
			l.deliveries[deliverAt] = append(l.deliveries[deliverAt], deliver)
		}
	}
}

func (l *testLink) SendSegment(segment Segment) {
	l.sentMessageCount += segment.Count
	decoder := wire.NewDecoder(segment.Append(nil))
	decoded := Segment{StartChecksum: segment.StartChecksum}
	if decoded.Decode(&decoder); decoder.Err() != nil {
		l.t.Fatalf("segment %+v does not decode", segment)
	}
	l.schedule(func() { l.receiver.Receive(decoded, 1) })
}

func (l *testLink) GetAcknowledgementDelay(topology.ShardID) time.Duration { return 0 }

func (l *testLink) GetPath(topology.ShardID) Path {
	return Path{RoundTrip: 250*time.Millisecond + l.queueDelay, BaseRoundTrip: 250 * time.Millisecond}
}

func (l *testLink) ReportUnresponsive(topology.ShardID) {}

func (l *testLink) appendMessages(lane outbox.Lane, count int) {
	for range count {
		l.appendedCounts[lane]++
		message := append(outbox.AppendMessageVersion(nil, format.Latest), make([]byte, 15)...)
		message = binary.LittleEndian.AppendUint64(message, l.appendedCounts[lane])
		l.outbox.Append(testDestination, lane, append(message, make([]byte, l.paddingSizeBytes)...))
	}
}

func (l *testLink) runCycle() {
	l.now += 5 * time.Millisecond
	for _, deliver := range l.deliveries[l.now] {
		deliver()
	}
	delete(l.deliveries, l.now)
	l.receiver.Dequeue(l.commandCount, l.drainingShardCount, func(batch outbox.Batch) {
		l.inbox.Accept(batch, func(message []byte) {
			l.appliedCounts[batch.Lane]++
			if number := binary.LittleEndian.Uint64(message[16:]); number != l.appliedCounts[batch.Lane] {
				l.t.Fatalf("lane=%v applied message %d, expected %d", batch.Lane, number, l.appliedCounts[batch.Lane])
			}
		})
	})
	l.receiver.Report(0, func(_ topology.NodeID, acknowledgement Acknowledgement) {
		decoder := wire.NewDecoder(acknowledgement.Append(nil))
		decoded := Acknowledgement{Checksum: acknowledgement.Checksum}
		decoded.Decode(&decoder)
		l.schedule(func() {
			if !l.sender.Acknowledge(decoded, l.now) {
				l.t.Fatalf("the sender does not recognize %+v", decoded)
			}
		})
	})
	l.sender.DrainAcknowledgements(l.outbox.Acknowledge)
	l.sender.Probe(l.now)
	l.sender.Transmit(l.now, 0)
}

func (l *testLink) runUntilDelivered(timeout time.Duration) {
	for deadline := l.now + timeout; l.outbox.Len() > 0; l.runCycle() {
		if l.now > deadline {
			l.t.Fatalf("applied=%v of %v after %v", l.appliedCounts, l.appendedCounts, timeout)
		}
	}
	if l.appliedCounts != l.appendedCounts {
		l.t.Fatalf("the outbox is empty with applied=%v of %v", l.appliedCounts, l.appendedCounts)
	}
}

func TestMessagesApplyOnceInOrderDespiteFaultsAndLeaderChanges(t *testing.T) {
	for seed := range uint64(40) {
		link := newTestLink(t, seed)
		link.faultProbability = 0.3 * link.random.Float64()
		for range 800 {
			link.appendMessages(outbox.Lane(link.random.IntN(int(outbox.LaneBacklog)+1)), link.random.IntN(20))
			switch link.random.IntN(200) {
			case 0:
				link.sender = NewSender(testSource, link.outbox, link)
			case 1:
				link.receiver = NewReceiver(testDestination, link.inbox)
			case 2:
				link.sender.Rewind(testDestination)
			}
			link.runCycle()
		}
		link.faultProbability = 0
		link.runUntilDelivered(3 * time.Second)
	}
}

func TestReceiverAppliesNothingFromSenderThatLostMessages(t *testing.T) {
	link := newTestLink(t, 1)
	link.appendMessages(outbox.LaneMarket, 2)
	link.runUntilDelivered(time.Second)
	for _, sentCount := range []int{1, 2, 3} {
		fork := outbox.New(testSource)
		for range sentCount {
			fork.Append(testDestination, outbox.LaneMarket, outbox.AppendMessageVersion(nil, format.Latest))
		}
		sender := NewSender(testSource, fork, link)
		link.receiver.Receive(Segment{Batch: fork.Read(testDestination, outbox.LaneMarket, 1, 1<<10)}, 1)
		unknownCount := 0
		link.receiver.Report(0, func(_ topology.NodeID, acknowledgement Acknowledgement) {
			if !sender.Acknowledge(acknowledgement, link.now) {
				unknownCount++
			}
		})
		if link.receiver.HasMessages() || unknownCount != 1 {
			t.Errorf("sent_count=%d: has_messages=%t and unknown_count=%d, expected false and 1", sentCount, link.receiver.HasMessages(), unknownCount)
		}
	}
}

func TestBacklogDelaysNoLiveMessageAndIsSentOnce(t *testing.T) {
	const backlogCount = 200_000
	link := newTestLink(t, 1)
	link.appendMessages(outbox.LaneBacklog, backlogCount)
	for link.now < 500*time.Millisecond {
		link.runCycle()
	}
	link.appendMessages(outbox.LaneTransfer, 1)
	for sentAt := link.now; link.now < sentAt+135*time.Millisecond; {
		link.runCycle()
	}
	if link.appliedCounts[outbox.LaneTransfer] != 1 || link.appliedCounts[outbox.LaneBacklog] == backlogCount {
		t.Fatalf("applied=%v, expected the live transfer before the end of the backlog", link.appliedCounts)
	}
	link.runUntilDelivered(5 * time.Second)
	if link.sentMessageCount != backlogCount+1 {
		t.Errorf("sent %d messages, expected %d", link.sentMessageCount, backlogCount+1)
	}
}

func TestBacklogYieldsToAQueueButDrainsInTime(t *testing.T) {
	t.Parallel()
	link := newTestLink(t, 1)
	link.queueDelay = time.Second
	link.appendMessages(outbox.LaneBacklog, 60_000)
	if link.runUntilDelivered(maxDrainDuration + time.Second); link.now < maxDrainDuration*3/4 {
		t.Errorf("drain_duration=%v beside a queue, expected about %v", link.now, maxDrainDuration)
	}
}

func TestDrainingShardsShareTheBudgetOfTheirCell(t *testing.T) {
	for _, test := range []struct{ commandCount, drainingShardCount, expectedCount int }{
		{0, 6, 640}, {100, 6, 540}, {2048, 6, 256}, {0, 3, 1280}, {0, 24, 160}, {0, 1, 1536}, {2048, 1, 1536},
	} {
		link := newTestLink(t, 1)
		link.commandCount, link.drainingShardCount = test.commandCount, test.drainingShardCount
		link.appendMessages(outbox.LaneBacklog, 200_000)
		for link.appliedCounts[outbox.LaneBacklog] == 0 {
			link.runCycle()
		}
		if count := int(link.appliedCounts[outbox.LaneBacklog]); count != test.expectedCount {
			t.Errorf("the first entry has %d backlog messages, expected %+v", count, test)
		}
	}
}

func FuzzSegmentDecode(f *testing.F) {
	f.Add((&Segment{Batch: outbox.Batch{FirstSequence: 1, Count: 1, Data: []byte{1, 7}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := wire.NewDecoder(data)
		var segment Segment
		if segment.Decode(&decoder); decoder.Err() != nil {
			return
		}
		receiver := NewReceiver(segment.Destination, outbox.NewInbox())
		receiver.Receive(segment, 1)
		if expected := segment.FirstSequence == 1 && segment.Count > 0; receiver.HasMessages() != expected {
			t.Errorf("HasMessages()=%v for %+v", !expected, segment)
		}
	})
}

func TestBacklogOfLargeMessagesDrainsInTime(t *testing.T) {
	t.Parallel()
	link := newTestLink(t, 1)
	link.paddingSizeBytes = 250_000
	link.appendMessages(outbox.LaneBacklog, 480)
	link.runUntilDelivered(maxDrainDuration + time.Second)
}

// The size of the first messages says nothing about those behind them.
func TestBacklogOfMixedSizesYieldsToAQueue(t *testing.T) {
	t.Parallel()
	link := newTestLink(t, 1)
	link.queueDelay, link.paddingSizeBytes = time.Second, 20_000
	link.appendMessages(outbox.LaneBacklog, 50)
	link.paddingSizeBytes = 0
	link.appendMessages(outbox.LaneBacklog, 60_000)
	if link.runUntilDelivered(maxDrainDuration + time.Second); link.now < maxDrainDuration*3/4 {
		t.Errorf("drain_duration=%v beside a queue, expected about %v", link.now, maxDrainDuration)
	}
}
