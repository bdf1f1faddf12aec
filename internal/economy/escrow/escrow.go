// Package escrow splits a drop's stock into buckets, so that purchases are
// decided in the buyer's region and do not serialize on one key.
//
// Invariant: available + sold + in-transit copies equal the stock. A donation
// debits the source bucket before it credits the destination, so a partition
// can delay sales but cannot cause an oversell.
//
// A bucket admits a request if it has a copy, or if the admission counts that
// it knows of sum to less than the stock. All buckets order the admitted requests
// alike: by how far each exceeds its bucket's allocation, then by bucket. The first
// of them, as many as the stock, leave only with a copy, when the last copy in the
// world is sold, or on cancellation. So once the counts sum to the stock, every
// copy will be sold, and "sold out" is true, for the later waiters too.
//
// The types are not safe for concurrent use; the owning shard serializes calls.
package escrow

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// NoBucket is the index of a shard that only observes the buckets' reports.
const NoBucket = -1

// Report is a bucket's progress. Only AvailableCount can decrease.
type Report struct {
	// An admitted request is waiting until it is sold a copy or rejected.
	AdmittedCount, SoldCount, RejectedCount uint32
	AvailableCount                          uint32
	// ReceivedCount is the number of copies that came from the report's recipient.
	ReceivedCount uint32
}

// CountWaiters returns the length of the bucket's waitlist.
func (r Report) CountWaiters() uint32 { return r.AdmittedCount - r.SoldCount - r.RejectedCount }

// Copies is a range of consecutive serials.
type Copies struct {
	FirstSerial uint64
	Count       uint32
}

// Waiter is an admitted, funded request.
type Waiter struct {
	Player topology.PlayerID
	HoldID uint64
}

// peer is what one shard knows about one bucket.
type peer struct {
	report                   Report
	allocatedCount           uint32
	sentCount, receivedCount uint32
}

// Stock is one shard's view of all buckets, and its own bucket if it has one.
type Stock struct {
	ownIndex   int
	totalCount uint32
	peers      []peer
	// At most one of available and waiters is non-empty once PopSale has returned false.
	available []Copies
	waiters   []Waiter
}

// Allocate divides stockCount in proportion to weights, of which at least one
// must be positive, by the largest-remainder method.
func Allocate(stockCount uint32, weights []uint32) []uint32 {
	var totalWeight uint64
	for _, weight := range weights {
		totalWeight += uint64(weight)
	}
	counts, order := make([]uint32, len(weights)), make([]int, len(weights))
	remainingCount := stockCount
	for index, weight := range weights {
		counts[index], order[index] = uint32(uint64(stockCount)*uint64(weight)/totalWeight), index
		remainingCount -= counts[index]
	}
	getRemainder := func(index int) uint64 { return uint64(stockCount) * uint64(weights[index]) % totalWeight }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getRemainder(b), getRemainder(a)) })
	for _, index := range order[:remainingCount] {
		counts[index]++
	}
	return counts
}

// NewStock returns the initial view of buckets with the given allocations,
// whose serials are consecutive from firstSerial.
func NewStock(allocations []uint32, ownIndex int, firstSerial uint64) *Stock {
	stock := &Stock{ownIndex: ownIndex, peers: make([]peer, len(allocations))}
	for index, count := range allocations {
		if index == ownIndex && count > 0 {
			stock.available = []Copies{{firstSerial + uint64(stock.totalCount), count}}
		}
		stock.peers[index] = peer{report: Report{AvailableCount: count}, allocatedCount: count}
		stock.totalCount += count
	}
	return stock
}

func (s *Stock) getOwnReport() *Report { return &s.peers[s.ownIndex].report }

// GetReport returns the latest known report of a bucket.
func (s *Stock) GetReport(index int) Report { return s.peers[index].report }

// BuildReport returns the own bucket's report for a bucket, or for NoBucket.
func (s *Stock) BuildReport(recipientIndex int) Report {
	report := *s.getOwnReport()
	if recipientIndex != NoBucket {
		report.ReceivedCount = s.peers[recipientIndex].receivedCount
	}
	return report
}

// ApplyReport records another bucket's report and the copies, if any, that it
// donates. The reports of one bucket must arrive in order.
func (s *Stock) ApplyReport(index int, report Report, donation Copies) {
	s.peers[index].report = report
	if donation.Count > 0 {
		s.peers[index].receivedCount += donation.Count
		s.getOwnReport().AvailableCount += donation.Count
		s.available = append(s.available, donation)
	}
}

// SumReports returns the known numbers of admitted requests and sold copies.
func (s *Stock) SumReports() (admittedCount, soldCount uint32) {
	for index := range s.peers {
		admittedCount += s.peers[index].report.AdmittedCount
		soldCount += s.peers[index].report.SoldCount
	}
	return admittedCount, soldCount
}

// IsSoldOut reports whether the own bucket is empty and every copy in the world
// is sold or claimed by an admitted request.
func (s *Stock) IsSoldOut() bool {
	admittedCount, _ := s.SumReports()
	return len(s.available) == 0 && admittedCount >= s.totalCount
}

// HasCopies reports whether a bucket has copies, or is about to receive some
// from the own bucket, as far as is known.
func (s *Stock) HasCopies(index int) bool {
	peer := &s.peers[index]
	return peer.report.AvailableCount > 0 || peer.sentCount > peer.report.ReceivedCount
}

// Admit appends waiter to the waitlist. The caller checks IsSoldOut first and
// calls PopSale afterwards.
func (s *Stock) Admit(waiter Waiter) {
	s.getOwnReport().AdmittedCount++
	s.waiters = append(s.waiters, waiter)
}

// ListWaiters returns the waitlist, which the caller must not modify.
func (s *Stock) ListWaiters() []Waiter { return s.waiters }

// PopSale assigns an available copy to the first waiter, if there are both.
func (s *Stock) PopSale() (waiter Waiter, serial uint64, isSold bool) {
	if len(s.waiters) == 0 || len(s.available) == 0 {
		return Waiter{}, 0, false
	}
	waiter, s.waiters = s.waiters[0], s.waiters[1:]
	s.getOwnReport().SoldCount++
	return waiter, s.takeCopies(1).FirstSerial, true
}

// PopLosers removes and returns the waiters that get no copy: all of them if the
// drop is cancelled or its last copy is sold, and otherwise those that enough
// other requests precede to claim the stock.
func (s *Stock) PopLosers(isCancelled bool) []Waiter {
	keptCount := 0
	if _, soldCount := s.SumReports(); !isCancelled && soldCount < s.totalCount {
		keptCount = len(s.waiters)
		for keptCount > 0 && s.countPredecessors(keptCount-1) >= int64(s.totalCount) {
			keptCount--
		}
	}
	losers := slices.Clone(s.waiters[keptCount:])
	s.waiters = s.waiters[:keptCount]
	s.getOwnReport().RejectedCount += uint32(len(losers))
	return losers
}

// countPredecessors returns a lower bound on the admitted requests that precede
// a waiter. Only sold requests precede the waitlist in its own bucket, because
// after a rejection a bucket admits a request only if it has a copy for it.
func (s *Stock) countPredecessors(waiterIndex int) (count int64) {
	excess := int64(s.getOwnReport().SoldCount) + int64(waiterIndex) - int64(s.peers[s.ownIndex].allocatedCount)
	for index := range s.peers {
		limit := int64(s.peers[index].allocatedCount) + excess
		if index < s.ownIndex {
			limit++
		}
		count += min(int64(s.peers[index].report.AdmittedCount), max(limit, 0))
	}
	return count
}

// takeCopies removes at most maxCount copies from the first available range.
func (s *Stock) takeCopies(maxCount uint32) Copies {
	first := &s.available[0]
	taken := Copies{first.FirstSerial, min(first.Count, maxCount)}
	first.FirstSerial += uint64(taken.Count)
	if first.Count -= taken.Count; first.Count == 0 {
		s.available = s.available[1:]
	}
	s.getOwnReport().AvailableCount -= taken.Count
	return taken
}

// getDemand returns the number of a bucket's waiters that no copy from the own
// bucket is on its way to.
func (s *Stock) getDemand(index int) uint32 {
	peer := &s.peers[index]
	waitingCount, inTransitCount := peer.report.CountWaiters(), peer.sentCount-peer.report.ReceivedCount
	if index == s.ownIndex || waitingCount <= inTransitCount {
		return 0
	}
	return waitingCount - inTransitCount
}

// HasUnmetDemand reports whether the own bucket has copies that another bucket's waiters need.
func (s *Stock) HasUnmetDemand() bool {
	for index := range s.peers {
		if len(s.available) > 0 && s.getDemand(index) > 0 {
			return true
		}
	}
	return false
}

// Donate divides the available copies evenly among the reachable buckets that
// have waiters, and calls send for each range. Several donors may serve the
// same waiters; the recipient then donates the excess in turn.
func (s *Stock) Donate(isReachable func(index int) bool, send func(index int, copies Copies)) {
	var recipients []int
	for offset := range s.peers {
		if index := (s.ownIndex + offset) % len(s.peers); s.getDemand(index) > 0 && isReachable(index) {
			recipients = append(recipients, index)
		}
	}
	// The least demand goes first, so that its unused share passes to the others.
	slices.SortStableFunc(recipients, func(a, b int) int { return cmp.Compare(s.getDemand(a), s.getDemand(b)) })
	for position, index := range recipients {
		recipientCount := uint32(len(recipients) - position)
		share := min(s.getDemand(index), (s.getOwnReport().AvailableCount+recipientCount-1)/recipientCount)
		for share > 0 {
			copies := s.takeCopies(share)
			share -= copies.Count
			s.peers[index].sentCount += copies.Count
			send(index, copies)
		}
	}
}
