// Package executor separates a node's deterministic event loop from blocking
// work. A node runs that work on goroutines; the simulator runs it at seeded
// points in simulated time.
package executor

// Queue selects the workers that run a task.
type Queue uint8

const (
	// QueueLog runs Raft log writes one at a time, in submission order.
	QueueLog Queue = iota
	// QueueStore runs store writes one at a time, in submission order.
	QueueStore
	// QueueLookup runs short store reads concurrently.
	QueueLookup
	// QueueBulk runs long tasks, such as loading a shard, concurrently.
	QueueBulk
	// QueueApply runs the turns of different SerialQueues concurrently.
	QueueApply
	// QueueScan runs clients' long store reads concurrently.
	QueueScan
	// QueueCount is the number of queues.
	QueueCount
)

// Executor runs work on behalf of the event loop.
type Executor interface {
	// Run never blocks. It calls work off the event loop, then done on it.
	// work must not access state that the event loop uses in the meantime.
	Run(queue Queue, work, done func())
}
