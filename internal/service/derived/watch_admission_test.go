package derived

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/scheduler"
)

// queueAdmitter admits nothing by itself.
type queueAdmitter struct {
	starts  []func(scheduler.Release)
	classes []scheduler.Class
}

func (a *queueAdmitter) Admit(class scheduler.Class, _ uint32, start func(scheduler.Release)) bool {
	a.starts, a.classes = append(a.starts, start), append(a.classes, class)
	return false
}

func TestReadOfAWatchedOwnerStartsWhenAnyViewersFlowAdmitsIt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var readCount, answerCount, releaseCount atomic.Int64
		hub := watchHub{readIndex: func(watchTarget) *observation { return nil }, topics: map[watchTarget]*topic{}, readOwner: func(watchTarget) *observation {
			readCount.Add(1)
			return &observation{response: &sunreachv1.ReadResponse{}, version: 2}
		}}
		heavy, light := new(queueAdmitter), new(queueAdmitter)
		for _, admitter := range []*queueAdmitter{heavy, heavy, light} {
			hub.addViewer(watchTarget{id: 1}, &viewer{
				afterVersion: 1, deadline: time.Now().Add(time.Minute), admitter: admitter,
				isCancelled: func() bool { return false }, answer: func(*sunreachv1.ReadResponse) { answerCount.Add(1) },
			}, time.Now())
			hub.runRound(time.Now())
		}
		if synctest.Wait(); readCount.Load() != 0 || len(heavy.starts) != 1 || len(light.starts) != 1 {
			t.Fatalf("read_count=%d after %d and %d requests for admission, expected none after one of each flow", readCount.Load(), len(heavy.starts), len(light.starts))
		}
		for index, admitter := range []*queueAdmitter{light, heavy} {
			admitter.starts[0](func(uint32) { releaseCount.Add(1) })
			if synctest.Wait(); readCount.Load() != 1 || answerCount.Load() != 3 || releaseCount.Load() != int64(index+1) {
				t.Errorf("admission %d: read_count=%d, answer_count=%d, release_count=%d; expected 1, 3 and one for each admission", index, readCount.Load(), answerCount.Load(), releaseCount.Load())
			}
		}
	})
}

func TestFirstPollDoesNotWaitInTheQueueOfPeriodicReads(t *testing.T) {
	for isRemoteListing, expected := range map[bool][]scheduler.Class{
		false: {scheduler.ClassPoll, scheduler.ClassRefresh}, true: {scheduler.ClassRemotePoll, scheduler.ClassRemoteRefresh},
	} {
		hub := watchHub{readIndex: func(watchTarget) *observation { return nil }, topics: map[watchTarget]*topic{}}
		admitter := new(queueAdmitter)
		for _, afterVersion := range []uint64{1, 0} {
			hub.addViewer(watchTarget{id: 1}, &viewer{
				afterVersion: afterVersion, isRemoteListing: isRemoteListing, admitter: admitter, isCancelled: func() bool { return false },
			}, time.Now())
			hub.runRound(time.Now())
		}
		if !slices.Equal(admitter.classes, expected) {
			t.Errorf("isRemoteListing=%v: classes=%v, expected %v", isRemoteListing, admitter.classes, expected)
		}
	}
}
