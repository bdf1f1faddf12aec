package client

import (
	"sync"
	"time"
)

// timerResolution groups actions. A cut or an overload can delay 100,000 retries a second, and
// a timer and a goroutine for each would hold up the other responses of their streams.
const timerResolution = time.Millisecond

// timerSet lets Close complete the calls that wait on a timer.
type timerSet struct {
	mutex sync.Mutex
	// groups has the actions that have not started, by their due time.
	groups map[time.Duration]*timerGroup
}

type timerGroup struct {
	timer   *time.Timer
	actions []func()
}

// startTimer runs action after delay, rounded up, or earlier during Close, which waits
// for it. On a closed client it returns false and does not run action. Actions that
// are due together share a goroutine, so they must not block.
func (c *Client) startTimer(delay time.Duration, action func()) (isStarted bool) {
	timers, now := &c.timers, c.getTime()
	dueAt := (now + delay).Truncate(timerResolution) + timerResolution
	timers.mutex.Lock()
	defer timers.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return false
	}
	group := timers.groups[dueAt]
	if group == nil {
		if timers.groups == nil {
			timers.groups = map[time.Duration]*timerGroup{}
		}
		c.goroutines.Add(1)
		group = &timerGroup{timer: time.AfterFunc(dueAt-now, func() { c.runTimerGroup(dueAt) })}
		timers.groups[dueAt] = group
	}
	group.actions = append(group.actions, action)
	return true
}

func (c *Client) runTimerGroup(dueAt time.Duration) {
	defer c.goroutines.Done()
	c.timers.mutex.Lock()
	group := c.timers.groups[dueAt]
	delete(c.timers.groups, dueAt)
	c.timers.mutex.Unlock()
	for _, action := range group.actions {
		action()
	}
}

// expireTimers starts every pending action now.
func (s *timerSet) expireTimers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range s.groups {
		if group.timer.Stop() {
			group.timer.Reset(0)
		}
	}
}
