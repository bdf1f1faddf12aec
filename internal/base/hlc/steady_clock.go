package hlc

import "time"

const (
	// MaxFollowedStep is the largest step of the wall clock that a SteadyClock
	// follows at once.
	MaxFollowedStep = 500 * time.Millisecond
	// MaxAutomaticStep is the largest step that a SteadyClock follows without
	// confirmation. It is below the lead that an idempotency key may have, so a
	// true step of this size rejects no write while it is held.
	MaxAutomaticStep = 4 * time.Minute
	// StepDelay is how long a step up to MaxAutomaticStep must last to be followed.
	StepDelay = time.Minute
)

// SteadyClock is a machine's wall clock without its steps. A timestamp in a log
// cannot be taken back, so after a step the clock continues at the monotonic
// clock's rate, until the step is undone or accepted. The zero value is ready to use.
type SteadyClock struct {
	now, wall Timestamp
	monotonic time.Duration
	// steppedAt is the monotonic time of the last step.
	steppedAt time.Duration
	// isStepContested keeps a step held beyond StepDelay.
	isStepContested bool
}

// Advance takes simultaneous readings of the machine's two clocks.
func (c *SteadyClock) Advance(monotonic time.Duration, wall Timestamp) {
	if c.wall == 0 {
		c.now, c.wall, c.monotonic = wall, wall, monotonic
	}
	previousStep := c.GetHeldStep()
	// Truncating the readings, not their difference, keeps rounding errors from adding up.
	c.now += Timestamp(monotonic.Microseconds() - c.monotonic.Microseconds())
	c.wall, c.monotonic = wall, monotonic
	step := c.GetHeldStep()
	if (step - previousStep).Abs() > MaxFollowedStep {
		c.steppedAt = monotonic
	}
	if step.Abs() <= MaxFollowedStep || step.Abs() <= MaxAutomaticStep && monotonic-c.steppedAt >= StepDelay && !c.isStepContested {
		c.AcceptStep()
	}
}

// Now returns the time as of the last Advance.
func (c *SteadyClock) Now() Timestamp { return c.now }

// GetHeldStep returns the wall clock minus Now.
func (c *SteadyClock) GetHeldStep() time.Duration { return c.wall.Sub(c.now) }

// SetStepContested sets whether a step stays held beyond StepDelay, because other clocks have not confirmed it.
func (c *SteadyClock) SetStepContested(isContested bool) { c.isStepContested = isContested }

// AcceptStep makes the clock equal to the wall clock.
func (c *SteadyClock) AcceptStep() { c.now = c.wall }

// Adopt continues from now, as if the wall clock had just stepped away from it.
func (c *SteadyClock) Adopt(now Timestamp) { c.now, c.steppedAt = now, c.monotonic }

// Corroborate accepts a large forward step if witness, a recent reading of
// other machines' clocks, agrees with the wall clock and not with Now.
func (c *SteadyClock) Corroborate(witness Timestamp) {
	if witness.Sub(c.now) > MaxAutomaticStep && witness.Sub(c.wall).Abs() <= MaxAutomaticStep {
		c.AcceptStep()
	}
}
