package server

import "sync"

// maxIdleGoroutineCount bounds the stacks that a goroutinePool keeps after a burst.
const maxIdleGoroutineCount = 64

// goroutinePool runs tasks on goroutines that keep their stacks. A new goroutine would
// grow its stack several times for every search, and copy it each time. The zero value is closed, and keeps none.
type goroutinePool struct {
	mutex sync.Mutex
	// idle ends with the goroutine that ran last, whose stack may still be in the processor's cache.
	idle   []chan func()
	isOpen bool
}

func (p *goroutinePool) open() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isOpen = true
}

// startTask runs task on an idle or a new goroutine, without blocking. It does so in a closed pool too.
func (p *goroutinePool) startTask(task func()) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		go p.runTasks(task)
		return
	}
	tasks := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	tasks <- task
}

func (p *goroutinePool) runTasks(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		if task(); !p.addIdleGoroutine(tasks) {
			return
		}
	}
}

func (p *goroutinePool) addIdleGoroutine(tasks chan func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = p.isOpen && len(p.idle) < maxIdleGoroutineCount; isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}

// close ends the idle goroutines, and each other one after its task.
func (p *goroutinePool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isOpen = nil, false
}
