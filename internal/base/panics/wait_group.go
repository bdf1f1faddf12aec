package panics

import (
	"sync"
	"sync/atomic"
)

// WaitGroup is a sync.WaitGroup for the goroutines of one request. Their panic
// continues in Wait, where the request's own Catch ends it, instead of ending the process.
type WaitGroup struct {
	group   sync.WaitGroup
	failure atomic.Pointer[error]
}

// Go calls run on a new goroutine.
func (g *WaitGroup) Go(run func()) {
	g.group.Go(func() {
		if err := Catch(run); err != nil {
			g.failure.Store(&err)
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
