package market

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// refusedBidRetryPeriod is the open time that an auction has left, at least, when it hears of a refused bid, and after a failover.
const refusedBidRetryPeriod = opentime.Time(2 * time.Second / time.Microsecond)

// prolongedKey exists if Listings.HasProlongedAuction is set.
var prolongedKey = []byte{kv.SpaceState, recordDeadlines, 'r'}

// ReportRefusedBid tells the shard of listingID that this shard's leader has refused a bid on it without a log entry.
func (l *Listings) ReportRefusedBid(listingID uint64) {
	if owner, exists := l.Shards.FindObjectShard(listingID); exists && l.CheckResponsive(owner).Code == 0 {
		l.Messages.SendNotice(owner, &message.Notice{Kind: message.KindRefusedBid, Target: listingID})
	}
}

// reportRefusedBidOnce is ReportRefusedBid for a refusal within an entry, which reports each of at most maxReportedTargetCount auctions once.
func (l *Listings) reportRefusedBidOnce(listingID uint64) {
	const maxReportedTargetCount = 128
	if !l.Superseded.OmitsRefusedBids && len(l.reportedBidTargets) < maxReportedTargetCount && !slices.Contains(l.reportedBidTargets, listingID) {
		l.reportedBidTargets = append(l.reportedBidTargets, listingID)
		l.ReportRefusedBid(listingID)
	}
}

// applyRefusedBid keeps only that auction open for the retry.
func (l *Listings) applyRefusedBid(notice *message.Notice) error {
	target := l.ExpireIfDue(notice.Target)
	if target == nil || !target.Value.IsAuction() {
		return nil
	}
	l.RefusedBidTargets = append(l.RefusedBidTargets, notice.Target)
	l.current.prolongAuction(target, refusedBidRetryPeriod)
	return nil
}

// prolongAuction keeps target open for period, but at most opentime.MaxCutoffLag beyond the cap on its extensions. It reports whether that moves the deadline.
func (o *openTimeRules) prolongAuction(target *Row, period opentime.Time) bool {
	elapsed := o.getStopwatch(&target.Value).GetElapsed(o.OpenClock.Now)
	deadline := min(elapsed+period, opentime.Time(target.Value.latestDeadline)+opentime.MaxCutoffLag)
	if deadline <= target.Value.getDeadline() {
		return false
	}
	o.moveDeadline(o.rows.Edit(target), deadline)
	o.publishListing(&target.Value, nil)
	o.HasProlongedAuction = true
	return true
}
