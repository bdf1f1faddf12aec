package client

import (
	"container/list"
	"sync"
	"time"
)

// timerSet lets Close complete the calls that wait on a timer.
type timerSet struct {
	mutex sync.Mutex
	// pending has a *time.Timer for each action that has not started.
	pending list.List
}

// startTimer runs action after delay, or earlier during Close, which waits for
// it. On a closed client it returns false and does not run action.
func (c *Client) startTimer(delay time.Duration, action func()) (isStarted bool) {
	timers := &c.timers
	timers.mutex.Lock()
	defer timers.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return false
	}
	c.goroutines.Add(1)
	element := timers.pending.PushBack(nil)
	element.Value = time.AfterFunc(delay, func() {
		defer c.goroutines.Done()
		timers.mutex.Lock()
		timers.pending.Remove(element)
		timers.mutex.Unlock()
		action()
	})
	return true
}

// expireTimers starts every pending action now.
func (s *timerSet) expireTimers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := s.pending.Front(); element != nil; element = element.Next() {
		if timer := element.Value.(*time.Timer); timer.Stop() {
			timer.Reset(0)
		}
	}
}
