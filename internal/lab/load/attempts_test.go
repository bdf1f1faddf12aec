package load

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

func TestPurchaseAttemptsAreTimedFromTheCutAndTheHeal(t *testing.T) {
	const (
		ok, rejected     = sunreachv1.Outcome_OUTCOME_OK, sunreachv1.Outcome_OUTCOME_REJECTED
		refused, pending = sunreachv1.Outcome_OUTCOME_REFUSED, sunreachv1.Outcome_OUTCOME_PENDING
		unknown          = sunreachv1.Outcome_OUTCOME_UNKNOWN
	)
	const deadline = 20 * time.Second
	var timeline measure.Timeline
	timeline.StartOutage(0, 1, 10*time.Second, true)(40 * time.Second)
	timeline.StartOutage(0, 2, 10*time.Second, false)(40 * time.Second)
	timeline.AddNodeFault(measure.NodeFault{Start: 30 * time.Second, Node: 1})
	// Times are in milliseconds, and an expected zero means no sample.
	for name, test := range map[string]struct {
		ownerRegion                         topology.RegionID
		outcome                             sunreachv1.Outcome
		sentAt, latency                     time.Duration
		expectedDetection, expectedPurchase time.Duration
	}{
		"in flight at the cut":          {1, pending, 9_900, 2_000, 0, 0},
		"accepted before detection":     {1, pending, 11_400, 2_000, 1_400, 0},
		"accepted late":                 {1, pending, 15_000, 10, 5_000, 0},
		"refused promptly":              {1, refused, 15_000, 10, 0, 0},
		"rejected at home":              {1, rejected, 15_000, 10, 0, 0},
		"refused slowly":                {1, refused, 15_000, 400, 5_000, 0},
		"timed out before the deadline": {1, unknown, 15_000, 60, 5_000, 0},
		"abandoned at the deadline":     {1, unknown, 19_995, 6, 0, 0},
		"unanswered until the deadline": {1, unknown, 19_000, 1_001, 9_000, 0},
		"lost with its node":            {1, unknown, 30_000, 300, 0, 0},
		"accepted before the heal":      {1, ok, 39_900, 700, 29_900, 0},
		"refused after the heal":        {1, refused, 40_100, 10, 0, 0},
		"accepted after the heal":       {1, ok, 40_300, 300, 0, 600},
		"on a link that is only slow":   {2, ok, 15_000, 900, 0, 0},
	} {
		w := &worker{Generator: &Generator{timeline: &timeline}, attemptMeasurements: measure.NewMeasurements()}
		route := measure.Route{HomeShard: topology.NewShardID(0, 0), OwnerShard: topology.NewShardID(test.ownerRegion, 0)}
		attempt := client.Attempt{Node: 1, Outcome: test.outcome, Duration: test.latency * time.Millisecond}
		w.timePurchaseAttempt(remotePurchase{route, deadline}, attempt, (test.sentAt+test.latency)*time.Millisecond)
		for kind, expected := range map[measure.LatencyKind]time.Duration{
			measure.CutDetection: test.expectedDetection * time.Millisecond, measure.HealedLinkPurchase: test.expectedPurchase * time.Millisecond,
		} {
			// A quantile is the upper bound of its bucket.
			if actual := w.attemptMeasurements.SumLatencies(kind, measure.AllWindows).GetQuantile(1); actual < expected || actual > expected+expected/50 {
				t.Errorf("%s: latency kind %d has %v, expected %v", name, kind, actual, expected)
			}
		}
	}
}
