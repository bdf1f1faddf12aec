package executor

import (
	"strings"
	"testing"
	"time"
)

// recorder is a run function for StartTurns that keeps its tasks, and a log of events.
type recorder struct {
	works, dones []func()
	events       []string
}

func (r *recorder) run(work, done func()) {
	r.works, r.dones = append(r.works, work), append(r.dones, done)
}

func (r *recorder) newTask(name string, cost time.Duration) Task {
	return Task{cost, func() { r.events = append(r.events, name) }, func() { r.events = append(r.events, name+"-done") }}
}

func (r *recorder) requireEvents(t *testing.T, expected string) {
	t.Helper()
	if actual := strings.Join(r.events, " "); actual != expected {
		t.Fatalf("events = %q, expected %q", actual, expected)
	}
}

func TestCostDecidesTheThreadCount(t *testing.T) {
	t.Parallel()
	for cost, expectedCount := range map[time.Duration]int{99 * time.Microsecond: 0, 100 * time.Microsecond: 1, minParallelCost / 2: 2} {
		var r recorder
		queues := []*SerialQueue{{}, {}, {}}
		queues[0].Submit(r.newTask("a", cost))
		queues[2].Submit(r.newTask("b", cost))
		if StartTurns(queues, 200*time.Microsecond, r.run); len(r.works) != expectedCount {
			t.Errorf("cost=%v: thread_count=%d, expected %d", cost, len(r.works), expectedCount)
		}
		if expectedCount == 0 {
			r.requireEvents(t, "a b a-done b-done")
		}
	}
}

func TestTaskSubmittedDuringATurnWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	var r recorder
	queue := &SerialQueue{OnTurnEnd: func() { r.events = append(r.events, "end") }}
	for _, name := range []string{"a", "b", "c"} {
		queue.Submit(r.newTask(name, 1))
		StartTurns([]*SerialQueue{queue}, 1, r.run)
	}
	queue.Wait()
	r.works[0]()
	r.requireEvents(t, "a")
	if r.dones[0](); len(r.works) != 1 || !queue.IsReady() {
		t.Fatalf("turn_count=%d and IsReady=%t, expected 1 and true", len(r.works), queue.IsReady())
	}
	StartTurns([]*SerialQueue{queue}, time.Second, r.run)
	r.requireEvents(t, "a a-done end b c b-done c-done end")
}

func TestCloseWaitsForRunningWorkAndDropsTheRest(t *testing.T) {
	t.Parallel()
	var r recorder
	running, unstarted, hasStarted := new(SerialQueue), new(SerialQueue), make(chan struct{})
	task := r.newTask("a", 1)
	running.Submit(Task{Work: func() {
		close(hasStarted)
		time.Sleep(10 * time.Millisecond)
		task.Work()
	}, Done: task.Done})
	unstarted.Submit(r.newTask("b", minParallelCost))
	StartTurns([]*SerialQueue{running, unstarted}, 1, r.run)
	go r.works[0]()
	<-hasStarted
	running.Close()
	unstarted.Close()
	r.requireEvents(t, "a")
	running.Submit(r.newTask("c", 0))
	StartTurns([]*SerialQueue{running}, 1, r.run)
	r.works[1]()
	r.dones[0]()
	r.dones[1]()
	r.requireEvents(t, "a")
}
