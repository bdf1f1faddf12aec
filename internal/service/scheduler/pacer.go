package scheduler

import "time"

type pacerIndex uint8

const (
	// The pacer of index zero is never enabled.
	_ pacerIndex = iota
	// pacerSearch limits searches while they overload a node whose other requests wait for the CPU.
	pacerSearch
	// The others limit bulk work. Each pool has one, because a costly request leaves a long deficit.
	pacerBulk
	pacerBulkSearch
	pacerBulkScan
	pacerCount
)

// burstDuration is how much of its rate a pacer may start at once.
const burstDuration = 5 * time.Millisecond

// pacer is a token bucket of cost units. A request starts while it has tokens, and may leave a deficit.
type pacer struct {
	// rate is per second.
	rate, tokens float64
	isEnabled    bool
}

func (p *pacer) refillTokens(elapsed time.Duration) {
	p.tokens = min(p.tokens+p.rate*elapsed.Seconds(), p.rate*burstDuration.Seconds())
}

func (p *pacer) hasTokens() bool { return !p.isEnabled || p.tokens > 0 }

func (p *pacer) takeTokens(amount float64) {
	if p.isEnabled {
		p.tokens -= amount
	}
}

// isLimiting reports whether requests use the whole rate.
func (p *pacer) isLimiting() bool { return p.isEnabled && p.tokens <= p.rate*burstDuration.Seconds()/2 }
