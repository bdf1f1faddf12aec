package admission

import "time"

const (
	// A shard is congested while its mean commit latency exceeds congestedLatency.
	congestedLatency = 5 * time.Millisecond
	// The guaranteed rates of several keys and source regions add up. Above
	// saturatedLatency they shrink together, until the shard's commands and
	// messages per second are down to guaranteedWorkRate.
	saturatedLatency   = 10 * time.Millisecond
	guaranteedWorkRate = 160_000
	minGuaranteedShare = 0.1
	// shareTimeConstant exceeds the longest round trip, the delay of this feedback.
	shareTimeConstant = 300 * time.Millisecond
)

// Congestion is the percentage of the guaranteed rate down to which a shard
// asks for its hot keys to be limited, or NoCongestion.
type Congestion uint8

const (
	// NoCongestion lets limits rise.
	NoCongestion Congestion = 0
	// MildCongestion leaves hot keys their whole guaranteed rate.
	MildCongestion Congestion = 100
)

func (c Congestion) getGuaranteedShare() float64 {
	if c == NoCongestion {
		return 1
	}
	return float64(c) / float64(MildCongestion)
}

// CongestionMeter follows one shard's commits. The zero value is ready to use.
type CongestionMeter struct {
	latency     time.Duration
	committedAt time.Duration
	// withheldShare is the part of the guaranteed rate that hot keys do not get.
	withheldShare float64
}

// ObserveCommit records an entry of workCount commands and messages that took latency from proposal to apply.
func (m *CongestionMeter) ObserveCommit(now, latency time.Duration, workCount int) {
	m.latency += (latency - m.latency) / 4
	spareSeconds := (now - m.committedAt).Seconds()
	if m.committedAt = now; m.latency > saturatedLatency {
		spareSeconds -= float64(workCount) / guaranteedWorkRate
	}
	share := (1 - m.withheldShare) * (1 + spareSeconds/shareTimeConstant.Seconds())
	m.withheldShare = 1 - min(max(share, minGuaranteedShare), 1)
}

// GetLatency returns the mean time from proposal to apply.
func (m *CongestionMeter) GetLatency() time.Duration { return m.latency }

// GetCongestion returns the shard's current state.
func (m *CongestionMeter) GetCongestion() Congestion {
	if m.latency <= congestedLatency {
		return NoCongestion
	}
	return Congestion(float64(MildCongestion) * (1 - m.withheldShare))
}
