package derived

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/feed"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// maxTokenWait bounds the wait for the index to reach a consistency token. It covers the way of an
	// idle shard's next watermark from the farthest region. feed.RegionStatus.GetWaitDeadline ends the wait for a feed with a fault sooner.
	maxTokenWait = 400 * time.Millisecond
	// maxIndexAge is the age of a watermark from which a query prefers a peer with
	// a younger one. It is three times the usual age for the farthest region.
	maxIndexAge = time.Second
	// minPeerLead is how far a peer must be ahead to get a query that could still wait
	// here. It exceeds a healthy watermark's steps, which reach the nodes in any order.
	minPeerLead = 150 * time.Millisecond
	// maxLeadWait is the wait after which minPeerLead no longer applies, so that any peer that has reached the token gets the query.
	maxLeadWait = 3 * peerCheckInterval

	// peerCheckInterval is how often a waiting query looks at the peers, and how often they are probed for it.
	peerCheckInterval = 40 * time.Millisecond
	// peerReportLifetime is how long a peer that has stopped answering still gets queries.
	peerReportLifetime = 500 * time.Millisecond
	// maxPeerReportWait is how long queries wait for a peer's first report.
	maxPeerReportWait = 50 * time.Millisecond
	peerProbeTimeout  = time.Second
	// peerReportPollInterval is that of a query that waits for the first report.
	peerReportPollInterval = 5 * time.Millisecond
)

// peerProbe is a search that matches next to nothing, for the sake of its page's watermarks.
var peerProbe = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{
	SearchListings: &sunreachv1.SearchListingsRequest{MinUnitPrice: math.MaxInt64, PageSize: 1},
}}

// watermarks has the least watermark of each region's shards in one index.
type watermarks [topology.MaxRegionCount]int64

// peerReport is immutable.
type peerReport struct {
	watermarks watermarks
	// probedAt is when the probe was sent. The time of its answer would make an old report look new after a pause.
	probedAt time.Time
}

// peerMonitor knows how far a peer's index is. It probes only while queries ask, so a healthy node sends nothing.
type peerMonitor struct {
	mutex sync.Mutex
	// report is nil until the peer has answered.
	report   *peerReport
	probedAt time.Time
	// silentSince is the time of the first probe since the last answer, or zero.
	silentSince time.Time
}

// getReport returns the peer's recent report or nil, and starts a probe if one is
// due. isSilent is set if a report is not worth waiting for.
func (p *relayPeer) getReport(now time.Time) (report *peerReport, isSilent bool) {
	m := &p.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.probedAt) >= peerCheckInterval {
		if m.probedAt = now; m.silentSince.IsZero() {
			m.silentSince = now
		}
		panics.Go(func() { p.probeIndex(now) })
	}
	if m.report != nil && now.Sub(m.report.probedAt) < peerReportLifetime {
		return m.report, false
	}
	return nil, !m.silentSince.IsZero() && now.Sub(m.silentSince) >= maxPeerReportWait
}

func (p *relayPeer) probeIndex(now time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), peerProbeTimeout)
	defer cancel()
	report := &peerReport{probedAt: now}
	if copy(report.watermarks[:], p.readIndex(ctx, peerProbe).GetListingPage().GetWatermarks()) == 0 {
		return
	}
	m := &p.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.report == nil || m.report.probedAt.Before(now) {
		m.report, m.silentSince = report, time.Time{}
	}
}

// hasCompleteIndex asks the peer.
func (p *relayPeer) hasCompleteIndex(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	return invokePeer[sunreachv1.ReadResponse](ctx, p, methodReadComplete, peerProbe).GetListingPage() != nil
}

// requirement is what a query needs of an index to be complete and current.
type requirement struct {
	regions topology.RegionSet
	token   token.Token
}

// findRequirement ignores invalid fields, which the query's translation reports. A
// leaderboard's token is about summaries, which the watermarks do not describe.
func (s *Service) findRequirement(request *sunreachv1.ReadRequest) (required requirement) {
	required.token, _ = token.Parse(cmp.Or(request.GetSearchListings().GetConsistencyToken(), request.GetGetPriceHistory().GetConsistencyToken()))
	required.regions = protocol.SelectDefaultRegions(s.getUnstartedRegions(), &required.token)
	if region, exists := s.getLayout().FindRegion(request.GetSearchListings().GetRegion()); exists {
		required.regions = topology.RegionSet(0).With(region)
	}
	return required
}

// listUnmetRegions returns the required regions whose watermarks are behind the
// token or older than maxIndexAge, and those of them that are older or too far behind to be awaited. The age of a rejoining region matters only if the token does:
// all copies catch up on it at once, and the first to finish would otherwise get every query.
func (s *Service) listUnmetRegions(required *requirement, index *watermarks, now time.Time) (unmet, old topology.RegionSet) {
	oldestCurrent, rejoining := int64(hlc.FromTime(now.Add(-maxIndexAge))), topology.RegionSet(s.rejoining.regions.Load())
	for region := range topology.RegionID(len(s.getLayout())) {
		if rejoining.Contains(region) && !isBehind(hlc.Timestamp(index[region]), required.token[region]) {
			continue
		}
		if index[region] < max(oldestCurrent, required.token[region]-feed.MaxAwaitedLag.Microseconds()) {
			old = old.With(region)
		} else if index[region] < required.token[region] {
			unmet = unmet.With(region)
		}
	}
	return (unmet | old) & required.regions, old & required.regions
}

// isPeerBetter reports whether the peer's index is current in more regions than the
// local one, or else meets the token in more, with at least minLead in one of them.
// A region that the peer lacks too, as during a partition, therefore moves no query.
func (s *Service) isPeerBetter(required *requirement, local, peer *watermarks, minLead time.Duration, now time.Time) bool {
	unmet, old := s.listUnmetRegions(required, local, now)
	peerUnmet, peerOld := s.listUnmetRegions(required, peer, now)
	// A report is older than a fresh token, which the peer may have reached since.
	if old&^peerOld != 0 {
		unmet, peerUnmet, minLead = old, peerOld, minPeerLead
	}
	hasLead := false
	for region := range topology.RegionID(len(s.getLayout())) {
		if peer[region] == 0 && !s.getUnstartedRegions().Contains(region) {
			return false
		}
		hasLead = hasLead || (unmet&^peerUnmet).Contains(region) && peer[region]-local[region] >= minLead.Microseconds()
	}
	return hasLead && peerUnmet&^unmet == 0
}

// findBetterPeer returns a random one of the better peers, or nil. It does not
// block: isKnown is false while the first report is on its way.
func (s *Service) findBetterPeer(view *indexView, required *requirement, minLead time.Duration) (better *relayPeer, isKnown bool) {
	now, current := view.now, s.role.Load()
	betterCount, silentCount := 0, 0
	for _, peer := range current.peers {
		report, isSilent := peer.getReport(now)
		if isKnown = isKnown || report != nil; isSilent || current.isPeerStalled(peer) || peer.isOverloaded(now) && view.listMissingRegions(required) == 0 {
			silentCount++
		} else if report != nil && s.isPeerBetter(required, &view.watermarks, &report.watermarks, minLead, now) {
			if betterCount++; rand.IntN(betterCount) == 0 {
				better = peer
			}
		}
	}
	return better, isKnown || silentCount == len(current.peers)
}

// hasBetterPeer reports whether a peer's index is current in a region where the whole local one is old.
func (s *Service) hasBetterPeer() bool {
	better, _ := s.findBetterPeer(new(s.takeIndexView()), &requirement{regions: ^s.getUnstartedRegions()}, minPeerLead)
	return better != nil
}

// peerPolicy says what a node does with a query that a peer's index can answer better or sooner.
type peerPolicy uint8

const (
	relayToBetterPeer peerPolicy = iota
	// refuseForBetterPeer is for a query that was relayed already.
	refuseForBetterPeer
	ignorePeers
)

// routeQuery decides about a query that has waited since startedAt. It returns a better peer, or the time until which the
// query should wait for its token. It returns neither once the index has reached the token, or will not do so in time.
func (s *Service) routeQuery(view *indexView, required *requirement, policy peerPolicy, startedAt time.Time) (better *relayPeer, checkAt time.Time) {
	unmet, old := s.listUnmetRegions(required, &view.watermarks, view.now)
	if unmet == 0 {
		return nil, time.Time{}
	}
	hasExpired, deadline := view.now.Sub(startedAt) >= maxTokenWait, view.getWaitDeadline(required, startedAt)
	isFinal, isKnown := hasExpired || !view.now.Before(deadline), true
	// A current index reaches most tokens with its next batch. An old one asks its peers at once.
	if firstCheckAt := startedAt.Add(peerCheckInterval); old == 0 && !isFinal && view.now.Before(firstCheckAt) {
		return nil, firstCheckAt
	}
	if minLead := minPeerLead; policy != ignorePeers {
		if isFinal || view.now.Sub(startedAt) >= maxLeadWait {
			minLead = 0
		}
		better, isKnown = s.findBetterPeer(view, required, minLead)
	}
	switch {
	case better != nil || hasExpired || isFinal && isKnown:
		return better, time.Time{}
	case isKnown:
		return nil, view.now.Add(min(peerCheckInterval, deadline.Sub(view.now)))
	default:
		return nil, view.now.Add(peerReportPollInterval)
	}
}

// waitForIndex is routeQuery for a lone query on the whole index. It returns a better peer, or nil once the local index is to answer.
func (s *Service) waitForIndex(ctx context.Context, required *requirement, policy peerPolicy) *relayPeer {
	for startedAt := time.Now(); ; {
		view := s.takeIndexView()
		better, checkAt := s.routeQuery(&view, required, policy, startedAt)
		if checkAt.IsZero() || ctx.Err() != nil {
			return better
		}
		var awaited [topology.MaxRegionCount]hlc.Timestamp
		view.lowerAwaitedTimestamps(&awaited, required)
		s.mirror.WaitForAny(ctx, &awaited, slices.MinFunc([]time.Time{checkAt, startedAt.Add(maxTokenWait)}, time.Time.Compare))
	}
}
