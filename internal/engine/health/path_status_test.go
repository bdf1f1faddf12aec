package health

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestPathIsReportedSilentOnlyAfterASecond(t *testing.T) {
	c := newTestCell(3)
	requireSilence := func(situation string, expected bool) {
		t.Helper()
		paths := c.nodes[0].ListPaths()
		if slices.ContainsFunc(paths, func(path PathStatus) bool { return path.RoundTrip == 0 }) != expected {
			t.Errorf("%s, paths=%+v; expected has_silent_path=%t", situation, paths, expected)
		}
	}
	c.nodes[0] = Comparison{}
	c.nodes[0].SetPeers([]topology.NodeID{2, 3})
	for range 40 {
		requireSilence("after a restart", false)
		c.runFor(50 * time.Millisecond)
	}
	c.isFirstSilent = true
	c.runFor(500 * time.Millisecond)
	requireSilence("after 500 ms without frames", false)
	c.runFor(time.Second)
	requireSilence("after 1.5 s without frames", true)
	c.isFirstSilent = false
	c.runFor(500 * time.Millisecond)
	if requireSilence("after the heal", false); len(c.nodes[0].ListPaths()) != 2 {
		t.Errorf("paths=%+v; expected one for each peer", c.nodes[0].ListPaths())
	}
}
