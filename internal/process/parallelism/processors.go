package parallelism

import (
	"os"
	"runtime"
	"sync"
)

// minBackgroundProcessorCount keeps a processor for requests beside one long task.
const minBackgroundProcessorCount = 2

// processorSetting owns GOMAXPROCS, of which a process has one.
type processorSetting struct {
	mutex sync.Mutex
	// limit is the Governor's. appliedLimit includes the spare processor of background tasks.
	limit, appliedLimit int
	backgroundTaskCount int
	// defaultCount is GOMAXPROCS as of the last time without a limit.
	defaultCount int
}

var processors processorSetting

// RunInBackground runs work, which may compute for tens of milliseconds. On a single processor, each step of
// a request would wait 10 ms for its preemption, so the process has two until work returns.
// It may first wait for a garbage collection to end.
func RunInBackground(work func()) {
	processors.update(func() { processors.backgroundTaskCount++ })
	defer processors.update(func() { processors.backgroundTaskCount-- })
	work()
}

// update calls change with the mutex held, and applies the result.
func (p *processorSetting) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	limit := p.limit
	if limit != unlimited && p.backgroundTaskCount > 0 {
		limit = max(limit, minBackgroundProcessorCount)
	}
	if limit == p.appliedLimit {
		return
	}
	if p.appliedLimit == unlimited {
		p.defaultCount = runtime.GOMAXPROCS(0)
	}
	switch p.appliedLimit = limit; {
	case limit != unlimited:
		runtime.GOMAXPROCS(min(limit, p.defaultCount))
	case os.Getenv("GOMAXPROCS") != "":
		runtime.GOMAXPROCS(p.defaultCount)
	default:
		runtime.SetDefaultGOMAXPROCS()
	}
}
