package celltime

import "time"

// maxVersion3Lag is the greatest lag that an entry of format.Version3 has.
const maxVersion3Lag = 10 * time.Second

// LimitLagToVersion3 returns maxLag as the rules of format.Version3 expect it: zero for an accurate time, and bounded.
func (c *Clock) LimitLagToVersion3(maxLag time.Duration) time.Duration {
	if c.IsAccurate() {
		return 0
	}
	return min(maxLag, maxVersion3Lag)
}
