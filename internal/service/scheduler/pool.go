package scheduler

import "time"

type poolIndex uint8

const (
	poolLive poolIndex = iota
	poolSearch
	poolBulk
	poolScan
	poolOperator
	poolRefresh
	poolRemote
	poolCount
)

// pool bounds the cost of the running requests of some classes.
//
// A request that waits for an election or another region uses no CPU. So a
// charge counts only in the epoch in which it was made, and in the next.
type pool struct {
	limit          float64
	running        meter
	epoch          uint32
	epochStartedAt time.Duration
	// waitingCount has all queued requests, and liveWaitingCost the estimates of those that may yet become bulk work.
	waitingCount    int
	liveWaitingCost int64
	// servedCost is that of the current control interval, and servedRate its moving average per second.
	servedCost int64
	servedRate float64
}

// updateServedRate ends a control interval of length elapsed. decay is the weight of the earlier ones.
func (p *pool) updateServedRate(elapsed time.Duration, decay float64) {
	p.servedRate, p.servedCost = decay*p.servedRate+(1-decay)*float64(p.servedCost)/elapsed.Seconds(), 0
}

func (p *pool) advanceEpoch(now, epochDuration time.Duration) {
	if elapsed := now - p.epochStartedAt; elapsed >= epochDuration {
		p.epoch, p.epochStartedAt = p.epoch+uint32(min(elapsed/epochDuration, 2)), now
	}
}

// meter sums the charges of a pool's current and previous epoch.
type meter struct {
	epoch             uint32
	current, previous int64
}

func (m *meter) getCost(epoch uint32) float64 {
	if epoch != m.epoch {
		if m.previous = 0; epoch == m.epoch+1 {
			m.previous = m.current
		}
		m.epoch, m.current = epoch, 0
	}
	return float64(m.current + m.previous)
}

// add follows getCost for the current epoch.
func (m *meter) add(amount uint32) { m.current += int64(amount) }

func (m *meter) remove(amount, epoch uint32) {
	switch m.epoch - epoch {
	case 0:
		m.current -= int64(amount)
	case 1:
		m.previous -= int64(amount)
	}
}
