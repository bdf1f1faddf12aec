package admission

import (
	"slices"
	"time"
)

const (
	// guaranteedRate is the requests per second that a key gets under mild
	// congestion. It is 1.5 times the design load of one hot key, 40,000.
	guaranteedRate = 60_000
	// guaranteedColdShare is the part of the region's cold traffic that a key gets,
	// if that is more. Shedding a smaller key would not relieve the region.
	guaranteedColdShare = 0.5
	// burstDuration is how much of its guaranteed rate a key may send at once.
	burstDuration = 200 * time.Millisecond

	adjustmentPeriod = 20 * time.Millisecond
	// A key's limit is multiplied by one of these in each period.
	increaseFactor, decreaseFactor = 1.02, 0.8
	// maxHeadroom bounds a limit, as a multiple of the rate that its key uses.
	maxHeadroom = 2
	// smoothingWeight is the weight of the latest period in a mean rate.
	smoothingWeight = 1.0 / 8

	maxLimitedKeyCount = 2 * hotKeyCounterCount
)

// KeyStatus is what a Limiter needs to know about a hot key.
type KeyStatus struct {
	// IsShared says that every shard of the region admits requests for the key.
	IsShared bool
	// Congestion is that of the shards that execute those requests.
	Congestion Congestion
}

// limitedKey is a token bucket. Rates are requests per second.
type limitedKey[K comparable] struct {
	key                       K
	limit, burst, tokens      float64
	refilledAt                time.Duration
	admittedRate              float64
	admittedCountDuringPeriod int
}

// Limiter limits the rate of one shard's hot keys. Fair queueing alone lets a hot
// key fill every entry, and the time to apply those delays the whole cell. So a
// hot key's limit falls while there is congestion, and rises while there is none.
// Cold keys have no limit and no state. See journal/hot-keys.md.
type Limiter[K comparable] struct {
	regionShardCount int
	getStatus        func(K) KeyStatus
	tracker          HotKeyTracker[K]
	keys             []limitedKey[K]

	adjustedAt            time.Duration
	coldRate              float64
	coldCountDuringPeriod int
}

// NewLimiter returns a Limiter for one of a region's regionShardCount shards.
func NewLimiter[K comparable](regionShardCount int, getStatus func(K) KeyStatus) *Limiter[K] {
	return &Limiter[K]{regionShardCount: regionShardCount, getStatus: getStatus, tracker: HotKeyTracker[K]{Window: adjustmentPeriod}}
}

// Admit reports whether a request is within the limit of the first of its keys that is hot, and whether one is.
func (l *Limiter[K]) Admit(now time.Duration, keys ...K) (isAdmitted, hasHotKey bool) {
	if now-l.adjustedAt >= adjustmentPeriod {
		l.adjustLimits(now)
	}
	for _, key := range keys {
		if limited := l.findKey(key); limited != nil {
			return limited.takeToken(now), true
		}
	}
	for _, key := range keys {
		l.tracker.Observe(key, now)
	}
	l.coldCountDuringPeriod++
	return true, false
}

func (l *Limiter[K]) findKey(key K) *limitedKey[K] {
	for index := range l.keys {
		if l.keys[index].key == key {
			return &l.keys[index]
		}
	}
	return nil
}

func (k *limitedKey[K]) takeToken(now time.Duration) bool {
	if now != k.refilledAt {
		k.tokens, k.refilledAt = min(k.burst, k.tokens+k.limit*(now-k.refilledAt).Seconds()), now
	}
	if k.tokens < 1 {
		return false
	}
	k.tokens--
	k.admittedCountDuringPeriod++
	return true
}

// adjustLimits ends a period. A key is hot from a quarter of its guaranteed rate until it falls below an eighth.
func (l *Limiter[K]) adjustLimits(now time.Duration) {
	elapsed := now - l.adjustedAt
	l.adjustedAt = now
	for index := range l.keys {
		limited := &l.keys[index]
		updateMeanRate(&limited.admittedRate, &limited.admittedCountDuringPeriod, elapsed)
		status := l.getStatus(limited.key)
		limit := min(limited.limit*increaseFactor, limited.admittedRate*maxHeadroom)
		if status.Congestion != NoCongestion {
			limit = min(limited.limit, limited.admittedRate) * decreaseFactor
		}
		limited.setLimit(limit, l.getGuaranteedRate(status))
	}
	l.keys = slices.DeleteFunc(l.keys, func(limited limitedKey[K]) bool {
		return limited.admittedRate < l.getGuaranteedRate(l.getStatus(limited.key))/8
	})
	for _, candidate := range l.tracker.ListHotKeys(now) {
		guaranteed := l.getGuaranteedRate(l.getStatus(candidate.Key))
		if candidate.RequestsPerSecond >= guaranteed/4 && len(l.keys) < maxLimitedKeyCount && l.findKey(candidate.Key) == nil {
			added := limitedKey[K]{key: candidate.Key, refilledAt: now, admittedRate: guaranteed}
			added.setLimit(guaranteed*maxHeadroom, guaranteed)
			added.tokens = added.burst
			l.keys = append(l.keys, added)
			// Otherwise a sudden hot key would raise its own guaranteed rate.
			l.coldCountDuringPeriod = max(0, l.coldCountDuringPeriod-int(candidate.RequestsPerSecond*elapsed.Seconds()))
		}
	}
	updateMeanRate(&l.coldRate, &l.coldCountDuringPeriod, elapsed)
}

func (k *limitedKey[K]) setLimit(limit, guaranteed float64) {
	k.limit, k.burst = max(limit, guaranteed), guaranteed*burstDuration.Seconds()
}

func (l *Limiter[K]) getGuaranteedRate(status KeyStatus) float64 {
	rate := max(guaranteedRate*status.Congestion.getGuaranteedShare(), l.coldRate*float64(l.regionShardCount)*guaranteedColdShare)
	if status.IsShared {
		return rate / float64(l.regionShardCount)
	}
	return rate
}

// updateMeanRate moves mean towards count per elapsed, and resets count.
func updateMeanRate(mean *float64, count *int, elapsed time.Duration) {
	weight := min(1, smoothingWeight*float64(elapsed)/float64(adjustmentPeriod))
	*mean += weight * (float64(*count)/elapsed.Seconds() - *mean)
	*count = 0
}
