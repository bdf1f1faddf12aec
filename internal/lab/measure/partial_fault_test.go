package measure

import (
	"testing"
	"time"
)

func TestPartialFaultExemptsEveryRequestForThreeSeconds(t *testing.T) {
	var timeline Timeline
	timeline.AddNodeFault(NodeFault{Start: 10 * time.Second, Node: 1, IsPartial: true})
	timeline.AddNodeFault(NodeFault{Start: 11 * time.Second, Node: 3})
	for scheduled, expected := range map[time.Duration]time.Duration{
		9 * time.Second: 9 * time.Second, 10 * time.Second: 13 * time.Second, 12500 * time.Millisecond: 13 * time.Second, 14 * time.Second: 14 * time.Second,
	} {
		if actual := timeline.GetCountedStart(Route{Node: 2}, scheduled, scheduled+time.Millisecond); actual != expected {
			t.Errorf("a request scheduled at %v counts from %v; expected %v", scheduled, actual, expected)
		}
	}
}
