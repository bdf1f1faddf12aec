package panics

import (
	"sync"
	"sync/atomic"
)

// WaitGroup is a sync.WaitGroup for the goroutines of one request or service. Their panic
// continues in Wait, where their owner's Catch ends it, instead of ending the process.
type WaitGroup struct {
	// OnPanic, if set, follows each panic at once, so that it can end the other goroutines.
	OnPanic func()
	group   sync.WaitGroup
	failure atomic.Pointer[error]
}

// Go calls run on a new goroutine.
func (g *WaitGroup) Go(run func()) {
	g.group.Go(func() {
		if err := Catch(run); err != nil {
			if g.failure.Store(&err); g.OnPanic != nil {
				g.OnPanic()
			}
		}
	})
}

// Wait blocks until all goroutines have ended, and panics if one has.
func (g *WaitGroup) Wait() {
	g.group.Wait()
	if failure := g.failure.Swap(nil); failure != nil {
		panic(*failure)
	}
}
