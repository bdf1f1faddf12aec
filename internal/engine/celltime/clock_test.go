package celltime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	startTime     hlc.Timestamp = 1_800_000_000_000_000
	roundInterval               = 50 * time.Millisecond
)

// peerPath is one peer's clock, and the delays of a challenge and its echo.
type peerPath struct {
	isSilent                  bool
	offset, outbound, inbound time.Duration
}

// testNode drives a Clock in true time.
type testNode struct {
	*Clock
	elapsed time.Duration
	// driftPPM is the error of the monotonic clock's rate.
	driftPPM time.Duration
}

func newTestNode(peerCount int) *testNode {
	n := &testNode{Clock: NewClock()}
	var peers []topology.NodeID
	for index := range peerCount {
		peers = append(peers, topology.NodeID(index))
	}
	n.SetPeers(peers)
	return n
}

func (n *testNode) getTrueTime() hlc.Timestamp { return startTime.Add(n.elapsed) }

// runRounds follows the own clock's offset at once.
func (n *testNode) runRounds(duration, ownOffset time.Duration, paths ...peerPath) {
	advance := func() { n.Advance(n.elapsed+n.elapsed/1e6*n.driftPPM, n.getTrueTime().Add(ownOffset)) }
	for range duration / roundInterval {
		for index, path := range paths {
			if !path.isSilent {
				n.AddSample(topology.NodeID(index), n.getTrueTime().Add(path.offset-path.inbound), path.outbound+path.inbound)
			}
		}
		n.elapsed += roundInterval
		advance()
		n.AcceptStep()
		advance()
	}
}

func (n *testNode) requireSound(t *testing.T, tolerance time.Duration) {
	t.Helper()
	if earliest, latest := n.GetInterval(); earliest.Sub(n.getTrueTime()) > tolerance || n.getTrueTime().Sub(latest) > tolerance {
		t.Fatalf("after %v the interval is [%v, %v] around the true time", n.elapsed, earliest.Sub(n.getTrueTime()), latest.Sub(n.getTrueTime()))
	}
}

// The wrong clocks are a minority in each round, and change between rounds.
func TestIntervalContainsTrueTimeWithMinorityOfWrongClocks(t *testing.T) {
	t.Parallel()
	const clockError = 2 * time.Millisecond
	wrongOffsets := []time.Duration{-time.Hour, -900 * time.Millisecond, -60 * time.Millisecond, 60 * time.Millisecond, 600 * time.Millisecond, time.Hour}
	delays := []time.Duration{0, time.Millisecond, 450 * time.Millisecond, 4 * time.Second}
	for seed := range uint64(2000) {
		random, peerCount := rand.New(rand.NewPCG(seed, 0)), 2+2*int(seed%2)
		n := newTestNode(peerCount)
		n.driftPPM = time.Duration(random.IntN(381) - 190)
		for range 20 {
			paths := make([]peerPath, peerCount+1)
			for index := range paths {
				paths[index] = peerPath{random.IntN(4) == 0, time.Duration(random.IntN(3)-1) * clockError, delays[random.IntN(len(delays))], delays[random.IntN(len(delays))]}
			}
			// Until the previous samples have expired, no further clock goes wrong.
			n.runRounds(sampleLifetime+2*roundInterval, paths[0].offset, paths[1:]...)
			n.requireSound(t, clockError+time.Millisecond)
			for range peerCount / 2 {
				paths[random.IntN(len(paths))].offset = wrongOffsets[random.IntN(len(wrongOffsets))]
			}
			n.runRounds(time.Duration(1+random.IntN(40))*roundInterval, paths[0].offset, paths[1:]...)
			n.requireSound(t, clockError+time.Millisecond)
		}
	}
}

func TestIntervalContainsTrueTimeWithOneWrongClockAndAnyRequiredPeers(t *testing.T) {
	t.Parallel()
	wrongOffsets := []time.Duration{-time.Hour, -900 * time.Millisecond, 600 * time.Millisecond, time.Hour}
	for seed := range uint64(2000) {
		random, peerCount := rand.New(rand.NewPCG(seed, 0)), 2+int(seed%4)
		n, wrongIndex := newTestNode(peerCount), random.IntN(peerCount+1)
		for range 20 {
			paths := make([]peerPath, peerCount+1)
			for index := range paths {
				paths[index] = peerPath{isSilent: random.IntN(2) == 0, inbound: time.Duration(random.IntN(2)) * 450 * time.Millisecond}
			}
			paths[wrongIndex].offset = wrongOffsets[random.IntN(len(wrongOffsets))]
			n.SelectRequiredPeers(func(topology.NodeID) bool { return random.IntN(3) == 0 })
			for range 1 + random.IntN(20) {
				n.runRounds(roundInterval, paths[0].offset, paths[1:]...)
				n.requireSound(t, time.Millisecond)
			}
		}
	}
}

func TestAccuracyAfterFaults(t *testing.T) {
	t.Parallel()
	right, silent := peerPath{outbound: time.Millisecond, inbound: time.Millisecond}, peerPath{isSilent: true}
	congested, fast := peerPath{outbound: 400 * time.Millisecond, inbound: 400 * time.Millisecond}, peerPath{offset: time.Hour}
	for name, test := range map[string]struct {
		paths                 []peerPath
		isStart               bool
		duration              time.Duration
		isBounded, isAccurate bool
	}{
		"one of three is down for an hour":        {[]peerPath{right, silent}, true, time.Hour, true, true},
		"two of five are down for an hour":        {[]peerPath{right, right, silent, silent}, true, time.Hour, true, true},
		"of five, one is down and one wrong":      {[]peerPath{right, right, fast, silent}, true, time.Hour, true, true},
		"one link is congested for an hour":       {[]peerPath{right, congested}, true, time.Hour, true, true},
		"all links are congested for 4 minutes":   {[]peerPath{congested, congested}, false, 4 * time.Minute, true, true},
		"all links are congested for 5 minutes":   {[]peerPath{congested, congested}, false, 5 * time.Minute, true, false},
		"one is down and one wrong for 8 minutes": {[]peerPath{fast, silent}, false, 8 * time.Minute, true, true},
		"a start with one down and one wrong":     {[]peerPath{fast, silent}, true, time.Second, true, false},
		"a start with congested links":            {[]peerPath{congested, congested}, true, time.Second, true, false},
		"a start with a minority":                 {[]peerPath{right, silent, silent, silent}, true, time.Second, false, false},
	} {
		n := newTestNode(len(test.paths))
		if !test.isStart {
			n.runRounds(time.Second, 0, right, right)
		}
		n.runRounds(test.duration, 0, test.paths...)
		if n.requireSound(t, 0); n.IsBounded() != test.isBounded || n.IsAccurate() != test.isAccurate {
			t.Errorf("%s: is_bounded=%t and width=%v", name, n.IsBounded(), n.GetWidth())
		}
		if earliest, _ := n.GetInterval(); test.isBounded && !test.isAccurate && n.Now() != earliest {
			t.Errorf("%s: the time is %v after the lower bound", name, n.Now().Sub(earliest))
		}
	}
}

// Replacing the interval would lose the lower bound, because the only other clock is an hour slow.
func TestSmallCorrectionOfRightClockKeepsInterval(t *testing.T) {
	t.Parallel()
	n, slow := newTestNode(2), peerPath{offset: -time.Hour}
	n.runRounds(time.Second, 5*time.Millisecond, slow, peerPath{offset: 8 * time.Millisecond})
	n.runRounds(time.Second, 0, slow, peerPath{isSilent: true})
	if n.requireSound(t, 0); !n.IsAccurate() {
		t.Errorf("width=%v, expected at most %v", n.GetWidth(), MaxAccurateWidth)
	}
}

func TestStoppedClockFormsNoMajorityWithNextWrongClock(t *testing.T) {
	t.Parallel()
	const offset = 400 * time.Millisecond
	right, wrong, silent := peerPath{}, peerPath{offset: offset}, peerPath{isSilent: true}
	for _, isOwnClockNext := range []bool{false, true} {
		n := newTestNode(2)
		n.runRounds(time.Second, 0, wrong, right)
		if isOwnClockNext {
			n.runRounds(time.Second, offset, silent, right)
		} else {
			n.runRounds(time.Second, 0, silent, wrong)
		}
		n.requireSound(t, 0)
	}
}

// Two of five nodes are down and demoted, and two of the three voters have the same wrong clock.
func TestIntervalContainsTrueTimeWithTwoWrongClocksAmongThreeVoters(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, -900 * time.Millisecond, 600 * time.Millisecond, time.Hour} {
		for _, isStart := range []bool{false, true} {
			n, wrong, silent := newTestNode(4), peerPath{offset: offset}, peerPath{isSilent: true}
			n.SetCellSize(5)
			n.SelectRequiredPeers(func(node topology.NodeID) bool { return node < 2 })
			if !isStart {
				n.runRounds(time.Second, 0, peerPath{}, peerPath{}, silent, silent)
			}
			n.runRounds(time.Second, 0, wrong, wrong, silent, silent)
			if n.requireSound(t, 0); !n.IsBounded() || n.IsAccurate() == isStart {
				t.Errorf("width=%v with offset=%v and is_start=%t, expected bounds that are accurate unless the node has started", n.GetWidth(), offset, isStart)
			}
		}
	}
}
