package admin

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestRevocationIsNotDatedByAnEarlyClock(t *testing.T) {
	now := time.UnixMicro(1_800_000_000_000_000)
	for nodeOffset, expected := range map[time.Duration]time.Duration{40 * time.Second: 40 * time.Second, -40 * time.Second: 0, time.Hour: 0} {
		status := &sunreachv1.NodeStatus{Timestamp: now.Add(nodeOffset + 5*time.Second).UnixMicro(), TimestampLeadMs: 5000}
		if actual := selectRevocationTime(now, []*sunreachv1.NodeStatus{nil, status}).Sub(now); actual != expected {
			t.Errorf("with nodeOffset=%v the date has offset=%v, expected %v", nodeOffset, actual, expected)
		}
	}
}
