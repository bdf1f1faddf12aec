package measure

import (
	"math/bits"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// LatencyKind names a family of latency series. Each family has one series for
// each index, whose meaning the kind defines, and is windowed by scheduled time.
type LatencyKind int

const (
	// BystanderWrite is indexed by region, as the next three and SendLag are.
	BystanderWrite LatencyKind = iota
	// BystanderRead includes searches.
	BystanderRead
	// Search is the searches alone.
	Search
	// DropResult is the time to a participant's final result.
	DropResult
	// HotShardProbe and HotRequest are indexed as Scenario.ListHotKeyNames is.
	HotShardProbe
	// HotRequest is a request on a hot key.
	HotRequest
	// HomeWrite is every write that its player's region decides, without exemptions.
	HomeWrite
	// RemoteExcess is a bystander's remote buy or bid, minus the round trip.
	RemoteExcess
	// DeliveryExcess is the time until a live transfer is spendable, minus the round trip.
	DeliveryExcess
	// HealedLinkExcess is the part of those two that crossed a link soon after its heal.
	HealedLinkExcess
	// UnreachableRefusal is an attempt that got region_unreachable.
	UnreachableRefusal
	// CutDetection is the time from a cut to an attempt across it that was not promptly refused.
	CutDetection
	// HealedLinkPurchase is the time from a heal to the ok of a buy or bid that was sent after it.
	HealedLinkPurchase
	// SearchLag is the time until a new listing is found in another region.
	SearchLag
	// LeaderboardLag is the time until a new balance is ranked in another region.
	LeaderboardLag
	// SendLag is the time from a request's scheduled time until it was sent.
	SendLag
	// DropPoll is a viewer's read of a drop.
	DropPoll
	// EventLag is the time from the oldest ledger entry of a stream's batch until its receipt.
	EventLag
	// Monitoring is a scrape or a health probe.
	Monitoring
	// DrawResult is the time from the close of a draw until a read shows that every entry is settled.
	DrawResult
	// HeavyCallerDuration is the time until a heavy caller's last result, and is indexed as Scenario.HeavyCallers is.
	HeavyCallerDuration
	latencyKindCount
)

// CounterKind names a family of counters, which are windowed by completion time.
type CounterKind int

const (
	// CommittedWrites counts distinct writes with outcome ok.
	CommittedWrites CounterKind = iota
	// AnsweredReads counts reads without an error.
	AnsweredReads
	// DuplicateAttempts counts the attempts beyond the first for one key.
	DuplicateAttempts
	// DropWins counts fixed-price copies sold, and is indexed by region.
	DropWins
	// DropAuctionWins is the same for auctioned copies.
	DropAuctionWins
	// HotAnswers counts ok and rejected requests, and is indexed as HotRequest is.
	HotAnswers
	// HotOwnerAnswers is the part of HotAnswers that the key's own sequencer decided.
	HotOwnerAnswers
	// StreamedEvents counts the ledger entries that event streams delivered.
	StreamedEvents
	// EndedHeavyCallers marks the window in which a heavy caller finished or failed, and is indexed as HeavyCallerDuration is.
	EndedHeavyCallers
	counterKindCount
)

// Series has one histogram for each second.
type Series []Histogram

// Counts has one count for each second.
type Counts []uint64

// Activity has one bit for each millisecond.
type Activity []uint64

// Result is an operation and its outcome or error code.
type Result struct{ Operation, Code string }

// SlowKey describes bystander requests that exceeded the latency limit.
type SlowKey struct {
	Window    int
	Operation string
	Route     Route
}

// Measurements is everything that a load generator records. Samples of the
// warm-up are ignored. It is not safe for concurrent use.
type Measurements struct {
	Latencies [latencyKindCount][]Series
	Counters  [counterKindCount][]Counts
	// Results counts how requests ended, the warm-up included.
	Results map[Result]uint64
	// SlowCounts says where the slow requests of each window went.
	SlowCounts map[SlowKey]uint64
	// ShardActivity marks the times at which each shard answered a new write.
	ShardActivity map[topology.ShardID]Activity
	// DrainEnds has the time at which each backlog's last transfer was spendable.
	DrainEnds []time.Duration
	// Violations describes the first wrong entry of each event stream that had one, and each heavy caller that failed.
	Violations []string
}

// NewMeasurements returns empty Measurements.
func NewMeasurements() *Measurements {
	return &Measurements{Results: map[Result]uint64{}, SlowCounts: map[SlowKey]uint64{}, ShardActivity: map[topology.ShardID]Activity{}}
}

// RecordLatency adds a sample to the window of its scheduled time.
func (m *Measurements) RecordLatency(kind LatencyKind, index int, scheduled, latency time.Duration) {
	if scheduled >= 0 {
		getElement(getElement(&m.Latencies[kind], index), int(scheduled/time.Second)).Record(latency)
	}
}

// CountSlow counts a slow request in the window of its scheduled time.
func (m *Measurements) CountSlow(operation string, route Route, scheduled time.Duration) {
	if scheduled < 0 {
		return
	}
	// Dropping what does not decide the latency bounds the number of keys.
	if route.HomeShard = route.OwnerShard; route.IsDerived {
		route = Route{Node: route.Node, IsDerived: true}
	}
	m.SlowCounts[SlowKey{int(scheduled / time.Second), operation, route}]++
}

// AddCount adds count to the window of now.
func (m *Measurements) AddCount(kind CounterKind, index int, now time.Duration, count int) {
	if now >= 0 {
		*getElement(getElement(&m.Counters[kind], index), int(now/time.Second)) += uint64(count)
	}
}

// MarkActivity records that shard answered a write at now.
func (m *Measurements) MarkActivity(shard topology.ShardID, now time.Duration) {
	if now < 0 {
		return
	}
	activity, bit := m.ShardActivity[shard], int(now/time.Millisecond)
	*getElement(&activity, bit/64) |= 1 << (bit % 64)
	m.ShardActivity[shard] = activity
}

// RecordDrainEnd records that one of a backlog's last transfers was spendable at now.
func (m *Measurements) RecordDrainEnd(backlogIndex int, now time.Duration) {
	end := getElement(&m.DrainEnds, backlogIndex)
	*end = max(*end, now)
}

// Merge adds everything in other.
func (m *Measurements) Merge(other *Measurements) {
	for kind := range latencyKindCount {
		mergeElements(&m.Latencies[kind], other.Latencies[kind], func(destination, source *Series) {
			mergeElements(destination, *source, (*Histogram).Merge)
		})
	}
	for kind := range counterKindCount {
		mergeElements(&m.Counters[kind], other.Counters[kind], func(destination, source *Counts) {
			mergeElements(destination, *source, addCount)
		})
	}
	for result, count := range other.Results {
		m.Results[result] += count
	}
	m.Violations = append(m.Violations, other.Violations...)
	for key, count := range other.SlowCounts {
		m.SlowCounts[key] += count
	}
	for shard, otherActivity := range other.ShardActivity {
		activity := m.ShardActivity[shard]
		mergeElements(&activity, otherActivity, func(destination, source *uint64) { *destination |= *source })
		m.ShardActivity[shard] = activity
	}
	for backlogIndex, end := range other.DrainEnds {
		m.RecordDrainEnd(backlogIndex, end)
	}
}

// MergeWindow adds the latencies and counts of one window of other, as window 0.
func (m *Measurements) MergeWindow(other *Measurements, window int) {
	for kind := range latencyKindCount {
		mergeElements(&m.Latencies[kind], other.Latencies[kind], func(destination, source *Series) {
			getElement(destination, 0).Merge(source.Sum(Windows{window, window + 1}))
		})
	}
	for kind := range counterKindCount {
		mergeElements(&m.Counters[kind], other.Counters[kind], func(destination, source *Counts) {
			*getElement(destination, 0) += source.Sum(Windows{window, window + 1})
		})
	}
}

// SumLatencies returns the samples of all of a kind's series in windows.
func (m *Measurements) SumLatencies(kind LatencyKind, windows Windows) *Histogram {
	sum := &Histogram{}
	for _, series := range m.Latencies[kind] {
		sum.Merge(series.Sum(windows))
	}
	return sum
}

// SumCounts returns the total of all of a kind's counters in windows.
func (m *Measurements) SumCounts(kind CounterKind, windows Windows) uint64 {
	var sum uint64
	for _, counts := range m.Counters[kind] {
		sum += counts.Sum(windows)
	}
	return sum
}

// GetSeries returns one series, which is empty if nothing was recorded in it.
func (m *Measurements) GetSeries(kind LatencyKind, index int) Series {
	return *getElement(&m.Latencies[kind], index)
}

// GetCounts returns one counter, which is empty if nothing was recorded in it.
func (m *Measurements) GetCounts(kind CounterKind, index int) Counts {
	return *getElement(&m.Counters[kind], index)
}

// Sum returns the samples in windows.
func (s Series) Sum(windows Windows) *Histogram {
	sum := &Histogram{}
	for window := windows.Start; window < min(windows.End, len(s)); window++ {
		sum.Merge(&s[window])
	}
	return sum
}

// Sum returns the total in windows.
func (c Counts) Sum(windows Windows) uint64 {
	var sum uint64
	for window := windows.Start; window < min(windows.End, len(c)); window++ {
		sum += c[window]
	}
	return sum
}

// FindLongestGap returns the longest interval without activity that overlaps
// the interval from start to end. No interval extends beyond limit.
func (a Activity) FindLongestGap(start, end, limit time.Duration) time.Duration {
	var longest, previous time.Duration
	for wordIndex, word := range a {
		for ; word != 0 && previous <= end; word &= word - 1 {
			current := min(time.Duration(wordIndex*64+bits.TrailingZeros64(word))*time.Millisecond, limit)
			if current >= start {
				longest = max(longest, current-previous)
			}
			previous = current
		}
	}
	if previous <= end {
		longest = max(longest, limit-previous)
	}
	return longest
}
