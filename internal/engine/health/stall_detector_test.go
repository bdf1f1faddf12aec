package health

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// punctualMargin is the margin of a peer that sends each frame just when it is due.
const punctualMargin = 30 * time.Millisecond

// detectorCell runs a cycle of each node in each millisecond. Node IDs are indexes plus one.
type detectorCell struct {
	nodes  []detectorNode
	now    time.Duration
	isIdle bool
	// isSendingEagerly makes each cycle send a frame to each peer.
	isSendingEagerly bool
	cutLinks         map[[2]topology.NodeID]bool
	frameCount       int
	verdictCount     int
}

type detectorNode struct {
	StallDetector
	pausedUntil time.Duration
	inbox       []sentReport
}

type sentReport struct {
	from   topology.NodeID
	report LivenessReport
}

func newDetectorCell(nodeCount int) *detectorCell {
	c := &detectorCell{nodes: make([]detectorNode, nodeCount), cutLinks: map[[2]topology.NodeID]bool{}}
	for index := range c.nodes {
		c.nodes[index].SetPeers(slices.Delete([]topology.NodeID{1, 2, 3, 4, 5}[:nodeCount], index, index+1))
	}
	c.runFor(3 * time.Second)
	return c
}

func (c *detectorCell) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += time.Millisecond {
		for index := range c.nodes {
			if c.now >= c.nodes[index].pausedUntil {
				c.runCycle(topology.NodeID(index+1), &c.nodes[index])
			}
		}
	}
}

func (c *detectorCell) runCycle(id topology.NodeID, node *detectorNode) {
	if node.Advance(c.now); !c.isIdle {
		node.RecordWork()
	}
	for _, frame := range node.inbox {
		node.RecordFrame(frame.from)
		node.ReceiveReport(frame.from, frame.report)
	}
	node.inbox = node.inbox[:0]
	node.UpdateSuspicions()
	node.UpdateVerdicts(func(topology.NodeID, time.Duration) { c.verdictCount++ })
	for index := range c.nodes {
		if to := topology.NodeID(index + 1); node.IsReportDue(to) || c.isSendingEagerly && to != id {
			if report, _ := node.TakeReport(to); !c.cutLinks[[2]topology.NodeID{id, to}] {
				c.frameCount++
				c.nodes[index].inbox = append(c.nodes[index].inbox, sentReport{id, report})
			}
		}
	}
	node.EndCycle()
}

// measureDetection pauses the first node until the second has a verdict on it, and checks that its next frame ends that.
func (c *detectorCell) measureDetection(t *testing.T) (delay time.Duration) {
	t.Helper()
	observer := &c.nodes[1]
	for c.nodes[0].pausedUntil = c.now + time.Second; len(observer.ListStalledNodes()) == 0 && delay < time.Second; delay += time.Millisecond {
		c.runFor(time.Millisecond)
	}
	c.nodes[0].pausedUntil = 0
	if c.runFor(2 * time.Millisecond); len(observer.ListStalledNodes()) != 0 || observer.IsSuspected(1) {
		t.Fatalf("stalled_nodes=%v after the node has resumed; expected none", observer.ListStalledNodes())
	}
	return delay
}

func requireDuration(t *testing.T, name string, actual, minimum, maximum time.Duration) {
	t.Helper()
	if actual < minimum || actual > maximum {
		t.Errorf("%s=%v; expected %v to %v", name, actual, minimum, maximum)
	}
}

func TestVerdictFollowsThePromisedIntervalAndTheMargin(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c := newDetectorCell(nodeCount)
		requireDuration(t, "delay", c.measureDetection(t), punctualMargin, busyFrameInterval+punctualMargin+3*time.Millisecond)
		c.nodes[1].RecordFailover()
		requireDuration(t, "delay_after_failover", c.measureDetection(t), failoverPenalty, busyFrameInterval+punctualMargin+failoverPenalty+3*time.Millisecond)
		c.runFor(penaltyDecayDuration)
		requireDuration(t, "delay_after_decay", c.measureDetection(t), punctualMargin, busyFrameInterval+punctualMargin+3*time.Millisecond)
		c.isIdle = true
		c.runFor(2 * workDuration)
		requireDuration(t, "idle_delay", c.measureDetection(t), MaxSilence-IdleFrameInterval, MaxSilence+3*time.Millisecond)
	}
}

func TestPeerThatSendsOftenHasTheLeastMargin(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	c.isSendingEagerly = true
	c.runFor(3 * time.Second)
	requireDuration(t, "delay", c.measureDetection(t), 45*time.Millisecond, 48*time.Millisecond)
}

func TestBurstThatDelaysTheWholeCellRaisesTheMarginAtOnceAndBriefly(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	c.isSendingEagerly = true
	c.runFor(3 * time.Second)
	c.nodes[2].RecordTimerLateness(time.Second)
	requireDuration(t, "delay_with_one_late_observer", c.measureDetection(t), 45*time.Millisecond, 48*time.Millisecond)
	c.nodes[1].RecordTimerLateness(time.Second)
	requireDuration(t, "delay_with_two_late_observers", c.measureDetection(t), 70*time.Millisecond, 73*time.Millisecond)
	c.runFor(2 * windowDuration)
	requireDuration(t, "delay_after_the_burst", c.measureDetection(t), 45*time.Millisecond, 48*time.Millisecond)
}

func TestStarvedNodeDoesNotDelayAVerdict(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	runWithStarvedNode := func() {
		c.nodes[2].pausedUntil = c.now + 45*time.Millisecond
		c.runFor(57 * time.Millisecond)
	}
	for range 100 {
		runWithStarvedNode()
	}
	c.nodes[0].pausedUntil, c.verdictCount = c.now+time.Second, 0
	for range 2 {
		runWithStarvedNode()
	}
	if stalledNodes := c.nodes[1].ListStalledNodes(); !slices.Equal(stalledNodes, []topology.NodeID{1}) {
		t.Errorf("stalled_nodes=%v after 114 ms; expected node 1", stalledNodes)
	}
}

func TestMinoritySuspicionIsNoVerdict(t *testing.T) {
	t.Parallel()
	for nodeCount, cutLinks := range map[int][][2]topology.NodeID{3: {{1, 2}, {2, 1}}, 5: {{1, 2}, {1, 3}}} {
		c := newDetectorCell(nodeCount)
		for _, link := range cutLinks {
			c.cutLinks[link] = true
		}
		if c.runFor(5 * time.Second); c.verdictCount != 0 || !c.nodes[1].IsSuspected(1) {
			t.Errorf("node_count=%d: verdict_count=%d and is_suspected=%t; expected 0 and true", nodeCount, c.verdictCount, c.nodes[1].IsSuspected(1))
		}
	}
}

func TestPauseOfTheWholeCellIsNoSilence(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	for round := range 100 {
		for index := range c.nodes {
			c.nodes[index].pausedUntil = c.now + 300*time.Millisecond + time.Duration((index+round)%3)*10*time.Millisecond
		}
		c.runFor(3001 * time.Millisecond)
	}
	if c.verdictCount != 0 {
		t.Errorf("verdict_count=%d; expected 0", c.verdictCount)
	}
}

func TestFrequentLatenessRaisesTheMargin(t *testing.T) {
	t.Parallel()
	c, random := newDetectorCell(3), rand.New(rand.NewPCG(1, 2))
	// The pauses grow to 100 ms within 10 s, as in a cell that becomes overloaded.
	for step := range 6000 {
		maxPause := min(time.Duration(step+1)*time.Millisecond, 100*time.Millisecond)
		for index := range c.nodes {
			c.nodes[index].pausedUntil = c.now + time.Duration(random.Int64N(int64(maxPause)))
		}
		c.runFor(101 * time.Millisecond)
	}
	if c.verdictCount != 0 {
		t.Errorf("verdict_count=%d; expected 0", c.verdictCount)
	}
}

func TestRecurringShortPausesRaiseTheTimeoutOfThatPeer(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	countVerdicts := func(node *detectorNode, pauseCount int) int {
		c.verdictCount = 0
		for range pauseCount {
			node.pausedUntil = c.now + pausingPeerTimeout - busyFrameInterval - time.Millisecond
			c.runFor(5007 * time.Millisecond)
		}
		return c.verdictCount
	}
	if count := countVerdicts(&c.nodes[0], 2); count == 0 {
		t.Fatal("verdict_count=0 for the first pauses; expected more")
	}
	if count := countVerdicts(&c.nodes[0], 30); count != 0 {
		t.Errorf("verdict_count=%d for recurring pauses; expected 0", count)
	}
	if count := countVerdicts(&c.nodes[2], 2); count == 0 {
		t.Error("verdict_count=0 for the first pauses of another node; expected more")
	}
	requireDuration(t, "delay", c.measureDetection(t), pausingPeerTimeout-busyFrameInterval, pausingPeerTimeout+3*time.Millisecond)
	c.runFor(pauseMemory)
	requireDuration(t, "delay_after_memory", c.measureDetection(t), punctualMargin, busyFrameInterval+punctualMargin+3*time.Millisecond)
}

func TestIdleCellHasNoVerdictAndNoExtraFrameInAnHour(t *testing.T) {
	t.Parallel()
	c, random := newDetectorCell(3), rand.New(rand.NewPCG(1, 2))
	c.isIdle = true
	c.runFor(2 * workDuration)
	for c.frameCount = 0; c.now < time.Hour; c.runFor(time.Second) {
		c.nodes[random.IntN(3)].pausedUntil = c.now + time.Duration(random.Int64N(int64(300*time.Millisecond)))
	}
	if maxFrameCount := int(6 * time.Hour / IdleFrameInterval); c.verdictCount != 0 || c.frameCount > maxFrameCount {
		t.Errorf("verdict_count=%d and frame_count=%d; expected 0 and at most %d", c.verdictCount, c.frameCount, maxFrameCount)
	}
}

func TestLivenessReportRoundTrip(t *testing.T) {
	t.Parallel()
	expected := LivenessReport{FrameInterval: busyFrameInterval, HasWork: true, WriteDuration: time.Second, SuspectedNodes: []topology.NodeID{3, 700}}
	encoded := expected.Append(nil)
	for length := range len(encoded) + 1 {
		var actual LivenessReport
		decoder := wire.NewDecoder(encoded[:length])
		if actual.Decode(&decoder); (decoder.Err() == nil) != (length == len(encoded)) || decoder.Err() == nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("length=%d gives %+v and error %v; expected %+v from all %d bytes only", length, actual, decoder.Err(), expected, len(encoded))
		}
	}
}

// runWithPauseOfLastNode pauses the last of three nodes, whose first cycles afterwards have not yet read the frames that arrived meanwhile.
func (c *detectorCell) runWithPauseOfLastNode(pause time.Duration) {
	node := &c.nodes[2]
	node.pausedUntil = c.now + pause
	c.runFor(pause)
	var unread []sentReport
	for range 3 {
		unread = append(unread, node.inbox...)
		node.inbox = slices.DeleteFunc(node.inbox, func(frame sentReport) bool { return frame.from == 1 })
		c.runCycle(3, node)
		c.now += time.Millisecond
	}
	node.inbox = append(unread, node.inbox...)
}

func TestNodeDoesNotSecondASuspicionBeforeItHasReadTheFramesOfItsPause(t *testing.T) {
	t.Parallel()
	// The second node suspects the first from before the pause, or from within it.
	for _, cutDuration := range []time.Duration{time.Second, 15 * time.Millisecond} {
		for phase := range 25 {
			c := newDetectorCell(3)
			c.runFor(time.Duration(phase) * time.Millisecond)
			c.cutLinks[[2]topology.NodeID{1, 2}] = true
			c.runFor(cutDuration)
			if c.runWithPauseOfLastNode(45 * time.Millisecond); c.nodes[2].IsSuspected(1) {
				t.Errorf("cut_duration=%v and phase=%d: node 3 suspects node 1, which is running", cutDuration, phase)
			}
		}
	}
}

func TestSuspicionFromACutLinkDoesNotShortenTheTimeoutOfTheThirdNode(t *testing.T) {
	t.Parallel()
	c := newDetectorCell(3)
	c.cutLinks[[2]topology.NodeID{1, 2}] = true
	c.isSendingEagerly = true
	c.runFor(3 * time.Second)
	c.nodes[2].RecordTimerLateness(time.Second)
	c.nodes[0].pausedUntil = c.now + 60*time.Millisecond
	if c.runFor(time.Second); c.verdictCount != 0 {
		t.Errorf("verdict_count=%d; expected 0", c.verdictCount)
	}
}

func TestFrameFromBeforeASuspicionDoesNotRefuteItWhenReadAfterAPause(t *testing.T) {
	t.Parallel()
	for _, firstSender := range []topology.NodeID{1, 2} {
		c := newDetectorCell(3)
		c.isSendingEagerly = true
		c.runFor(3 * time.Second)
		starved := &c.nodes[2]
		starved.RecordTimerLateness(time.Second)
		starved.pausedUntil = c.now + 80*time.Millisecond
		c.runFor(20 * time.Millisecond)
		c.nodes[0].pausedUntil = c.now + time.Second
		c.runFor(60 * time.Millisecond)
		// Each sender has its own socket, so only the order of one sender's frames is kept.
		slices.SortStableFunc(starved.inbox, func(left, right sentReport) int {
			return int(left.from^firstSender) - int(right.from^firstSender)
		})
		if c.runFor(busyFrameInterval + minStallMargin + 3*time.Millisecond); !starved.IsSuspected(1) {
			t.Errorf("first_sender=%d: node 3 has not seconded the suspicion of node 1", firstSender)
		}
	}
}
