package load

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

// maxRefusalLatency is the latency limit of a request that its home region decides.
const maxRefusalLatency = 150 * time.Millisecond

// remotePurchase is what the client's goroutines may read of a buy or bid across a link.
type remotePurchase struct {
	route measure.Route
	// deadline is the earliest time at which the client may abandon the call.
	deadline time.Duration
}

func (w *worker) isRemotePurchase(r *request) bool {
	return r.class == classBystander && r.player.Region == w.region && r.route.OwnerShard.Region() != w.region &&
		(r.write.GetBuy() != nil || r.write.GetBid() != nil)
}

func (w *worker) trackRemotePurchase(first *call) {
	if r := first.request; w.isRemotePurchase(r) {
		w.remotePurchases.Store(&first.Call, remotePurchase{r.route, r.scheduled + first.Timeout})
	}
}

// observeAttempt times what the client's retries would otherwise hide. It runs
// on the client's goroutines.
func (w *worker) observeAttempt(c *client.Call, attempt client.Attempt) {
	if attempt.Code == "region_unreachable" {
		w.attemptMutex.Lock()
		w.attemptMeasurements.RecordLatency(measure.UnreachableRefusal, 0, w.clock.Now()-attempt.Duration, attempt.Duration)
		w.attemptMutex.Unlock()
	}
	if c.Write.GetBuy() == nil && c.Write.GetBid() == nil {
		return
	}
	if purchase, found := w.remotePurchases.Load(c); found {
		// The later attempts of a request in flight wait for the heal.
		if attempt.Outcome != sunreachv1.Outcome_OUTCOME_REFUSED {
			w.remotePurchases.Delete(c)
		}
		w.timePurchaseAttempt(purchase.(remotePurchase), attempt, w.clock.Now())
	}
}

// timePurchaseAttempt relates an attempt that ended at now to the latest cut of its link.
func (w *worker) timePurchaseAttempt(purchase remotePurchase, attempt client.Attempt, now time.Duration) {
	route, sentAt := purchase.route, now-attempt.Duration
	cut, found := w.timeline.FindLatestCut(route.HomeShard.Region(), route.OwnerShard.Region(), sentAt)
	if !found {
		return
	}
	route.Node = topology.NodeID(attempt.Node)
	countedLatency := now - w.timeline.GetCountedStart(route, sentAt, now)
	isDeclined := attempt.Outcome == sunreachv1.Outcome_OUTCOME_REFUSED || attempt.Outcome == sunreachv1.Outcome_OUTCOME_REJECTED
	// A call's last attempt can start too close to its deadline for any answer.
	isAbandoned := attempt.Outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN && now >= purchase.deadline
	isPrompt := countedLatency < 0 || (isDeclined || isAbandoned) && countedLatency <= maxRefusalLatency
	w.attemptMutex.Lock()
	defer w.attemptMutex.Unlock()
	switch {
	case sentAt < cut.End && !isPrompt:
		w.attemptMeasurements.RecordLatency(measure.CutDetection, 0, sentAt, sentAt-cut.Start)
	case sentAt >= cut.End && attempt.Outcome == sunreachv1.Outcome_OUTCOME_OK:
		w.attemptMeasurements.RecordLatency(measure.HealedLinkPurchase, 0, sentAt, now-cut.End)
	}
}
