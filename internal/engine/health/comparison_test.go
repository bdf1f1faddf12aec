package health

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// testCell exchanges one frame per path in each tick. Node IDs are indexes plus one.
type testCell struct {
	nodes []Comparison
	now   time.Duration
	// delays is added to what a node sends, and clockOffsets to its clock.
	delays, clockOffsets [5]time.Duration
	// isFirstSilent stops the first node's frames in both directions.
	isFirstSilent bool
	// entryBytes is added to the size of each frame.
	entryBytes int
}

func newTestCell(nodeCount int) *testCell {
	c := &testCell{nodes: make([]Comparison, nodeCount), now: time.Hour}
	for index := range c.nodes {
		var peers []topology.NodeID
		for peer := range nodeCount {
			if peer != index {
				peers = append(peers, topology.NodeID(peer+1))
			}
		}
		c.nodes[index].SetPeers(peers)
		c.clockOffsets[index] = time.Duration(index) * 70 * time.Millisecond
	}
	c.runFor(2 * time.Second)
	return c
}

func (c *testCell) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += 50 * time.Millisecond {
		for from := range c.nodes {
			id := topology.NodeID(from + 1)
			for to := range c.nodes {
				if !c.isFirstSilent || from != 0 && to != 0 {
					c.nodes[to].RecordReceivedFrame(id, time.Millisecond+c.delays[from]+c.clockOffsets[to]-c.clockOffsets[from], 100+c.entryBytes)
				}
			}
			c.nodes[from].Tick(c.now, func(to topology.NodeID, report Report) { c.nodes[to-1].ReceiveReport(id, report, c.now) })
		}
	}
}

func (c *testCell) requireConditions(t *testing.T, expected ...Condition) {
	t.Helper()
	for index := range c.nodes {
		if actual := c.nodes[index].GetCondition(); actual != expected[index] {
			t.Fatalf("node %d has condition=%v; expected %v", index+1, actual, expected[index])
		}
	}
}

// delayFirstNode makes the first node slow, and returns how long it then takes to be healthy.
func (c *testCell) delayFirstNode() (recovery time.Duration) {
	c.delays[0] = 100 * time.Millisecond
	c.runFor(2 * time.Second)
	for c.delays[0] = 0; c.nodes[0].GetCondition() != Healthy; recovery += time.Second {
		c.runFor(time.Second)
	}
	return recovery
}

func TestBackoffDoublesWhileAFaultRecursAndThenResets(t *testing.T) {
	c := newTestCell(3)
	for index, expected := range []time.Duration{minBackoff, 2 * minBackoff, 4 * minBackoff, 8 * minBackoff, maxBackoff, maxBackoff, minBackoff} {
		if index == 6 {
			c.runFor(maxBackoff)
		}
		if actual := c.delayFirstNode(); actual < expected || actual > expected+2*time.Second {
			t.Errorf("the recovery from fault %d took %v; expected %v", index, actual, expected)
		}
	}
}

func TestBackoffEndsWithTheSurgeThatMadeANodeSlow(t *testing.T) {
	c := newTestCell(3)
	const usualBytes = minSurgeLoad / 8
	for range 3 {
		c.entryBytes, c.delays[0] = 2*usualBytes, 100*time.Millisecond
		c.runFor(5 * time.Second)
		c.delays[0] = 0
		c.runFor(5 * time.Second)
		c.requireConditions(t, Recovering, Healthy, Healthy)
		c.entryBytes = usualBytes
		c.runFor(2 * time.Second)
		c.requireConditions(t, Healthy, Healthy, Healthy)
	}
	c.runFor(10 * time.Second)
	requireDuration(t, "recovery_without_surge", c.delayFirstNode(), minBackoff, minBackoff+2*time.Second)
}

func TestRecoveringNodeIsAvoidedOnlyIfItsFaultRecursAndItsPeersAreHealthy(t *testing.T) {
	c := newTestCell(3)
	for _, expected := range []bool{false, true} {
		c.delays[0] = 100 * time.Millisecond
		if c.runFor(2 * time.Second); !c.nodes[0].ShouldBeAvoided() || c.nodes[1].ShouldBeAvoided() {
			t.Fatal("the slow node is not the only one that is avoided")
		}
		c.delays[0] = 0
		c.runFor(3 * time.Second)
		if c.requireConditions(t, Recovering, Healthy, Healthy); c.nodes[0].ShouldBeAvoided() != expected {
			t.Fatalf("the recovering node has should_be_avoided=%t; expected %t", !expected, expected)
		}
	}
	c.delays[1] = 100 * time.Millisecond
	if c.runFor(2 * time.Second); c.nodes[0].ShouldBeAvoided() || !c.nodes[1].ShouldBeAvoided() {
		t.Error("a recovering node is avoided although a peer is slow")
	}
}

func TestTwoSlowNodesOfFiveAreBothFound(t *testing.T) {
	c := newTestCell(5)
	c.delays[1], c.delays[3] = 20*time.Millisecond, 300*time.Millisecond
	c.runFor(2500 * time.Millisecond)
	if c.requireConditions(t, Healthy, Slow, Healthy, Slow, Healthy); c.nodes[1].IsCongested() || !c.nodes[3].IsCongested() {
		t.Error("expected only the node with a delay of 300 ms to be congested")
	}
}

func TestClockStepsAreNoStalls(t *testing.T) {
	c := newTestCell(3)
	for _, step := range []time.Duration{450 * time.Millisecond, -450 * time.Millisecond, 450 * time.Millisecond} {
		c.clockOffsets[0] += step
		c.runFor(2100 * time.Millisecond)
		c.requireConditions(t, Healthy, Healthy, Healthy)
	}
}

func TestAnySlowPathEndsSpareCapacity(t *testing.T) {
	c := newTestCell(3)
	hadSpareCapacity := c.nodes[0].HasSpareCapacity()
	c.delays[2] = 30 * time.Millisecond
	if c.runFor(time.Second); !hadSpareCapacity || c.nodes[0].HasSpareCapacity() {
		t.Errorf("has_spare_capacity=%t before and %t after a peer's delay; expected true and false", hadSpareCapacity, c.nodes[0].HasSpareCapacity())
	}
}

func TestBusiestLeaderIsSlowOnlyBeyondTheSevereMargin(t *testing.T) {
	for delay, expected := range map[time.Duration]Condition{30 * time.Millisecond: Healthy, 100 * time.Millisecond: Slow} {
		c := newTestCell(3)
		c.delays[0] = delay
		for range 60 {
			c.nodes[0].RecordSentEntries(2, 1000)
			c.runFor(50 * time.Millisecond)
		}
		if c.requireConditions(t, expected, Healthy, Healthy); c.nodes[1].GetPeerCondition(1) != expected {
			t.Errorf("a peer has condition=%v for the node; expected %v", c.nodes[1].GetPeerCondition(1), expected)
		}
	}
}

func TestOneShortPauseIsNoFaultAndTwoAre(t *testing.T) {
	c := newTestCell(3)
	for _, expected := range []Condition{Healthy, Stalling} {
		c.nodes[0].RecordPause(300 * time.Millisecond)
		c.runFor(2 * time.Second)
		c.requireConditions(t, expected, Healthy, Healthy)
	}
	c.runFor(stallTimeout)
	c.requireConditions(t, Recovering, Healthy, Healthy)
}

func TestWindowsWithoutFramesDoNotHideStalls(t *testing.T) {
	c := newTestCell(3)
	for range 3 {
		c.isFirstSilent = true
		c.runFor(450 * time.Millisecond)
		c.isFirstSilent, c.delays[0] = false, 450*time.Millisecond
		c.runFor(50 * time.Millisecond)
		c.delays[0] = 0
		c.runFor(250 * time.Millisecond)
	}
	c.requireConditions(t, Stalling, Healthy, Healthy)
}

func TestStallsDuringATransferDoNotAddToOthers(t *testing.T) {
	c := newTestCell(3)
	stallFirstNode := func(delay time.Duration) {
		c.delays[0] = delay
		c.runFor(50 * time.Millisecond)
		c.delays[0] = 0
		c.runFor(time.Second)
	}
	stallFirstNode(120 * time.Millisecond)
	c.nodes[0].RecordTransfer(c.now + time.Second)
	stallFirstNode(500 * time.Millisecond)
	c.runFor(2 * time.Second)
	c.requireConditions(t, Healthy, Healthy, Healthy)
	stallFirstNode(120 * time.Millisecond)
	c.runFor(time.Second)
	c.requireConditions(t, Healthy, Healthy, Healthy)
	stallFirstNode(500 * time.Millisecond)
	c.runFor(time.Second)
	c.requireConditions(t, Stalling, Healthy, Healthy)
}
