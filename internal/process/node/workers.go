package node

import (
	"sync"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/process/parallelism"
)

// workerCounts is the concurrency of each executor queue.
var workerCounts = [executor.QueueCount]int{
	executor.QueueLog:    1,
	executor.QueueStore:  1,
	executor.QueueLookup: 8,
	executor.QueueBulk:   8,
	executor.QueueApply:  8,
	// A scan of cached pages keeps a core busy, and scans must leave cores for writes.
	executor.QueueScan: 4,
}

type task struct{ work, done func() }

// taskQueue is unbounded because each submitter bounds its own tasks.
type taskQueue struct {
	mutex    sync.Mutex
	hasTask  sync.Cond
	tasks    deque.Deque[task]
	isClosed bool
}

// workerPool is the production executor.Executor.
type workerPool struct {
	queues  [executor.QueueCount]taskQueue
	workers sync.WaitGroup
}

// startWorkerPool returns a pool that passes each finished task's done to post.
func startWorkerPool(post func(func())) *workerPool {
	p := new(workerPool)
	for index := range p.queues {
		queue := &p.queues[index]
		queue.hasTask.L = &queue.mutex
		for range workerCounts[index] {
			p.workers.Go(func() {
				for next, isOpen := queue.take(); isOpen; next, isOpen = queue.take() {
					if queueID := executor.Queue(index); queueID == executor.QueueStore || queueID == executor.QueueBulk {
						parallelism.RunInBackground(next.work)
					} else {
						next.work()
					}
					post(next.done)
				}
			})
		}
	}
	return p
}

func (q *taskQueue) take() (next task, isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.tasks.Len() == 0 && !q.isClosed {
		q.hasTask.Wait()
	}
	if q.isClosed {
		return task{}, false
	}
	return q.tasks.PopFront(), true
}

// Run implements executor.Executor.
func (p *workerPool) Run(queue executor.Queue, work, done func()) {
	target := &p.queues[queue]
	target.mutex.Lock()
	target.tasks.PushBack(task{work, done})
	target.mutex.Unlock()
	target.hasTask.Signal()
}

// close waits for the running tasks and drops the queued ones, as a crash would.
func (p *workerPool) close() {
	for index := range p.queues {
		queue := &p.queues[index]
		queue.mutex.Lock()
		queue.isClosed = true
		queue.mutex.Unlock()
		queue.hasTask.Broadcast()
	}
	p.workers.Wait()
}
