package server

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// maxSharedCallCount bounds the calls of one sharedReader that have no answer yet.
	maxSharedCallCount = 1 << 17
	// A query's refreshes overlap only while it has fewer than maxTopicRefreshCount running, and its sharedReader fewer than maxRefreshCount.
	// Slow shards so get fewer reads instead of more. A query without a running refresh always starts one, so no other can starve it.
	maxTopicRefreshCount = 16
	maxRefreshCount      = 256
	// A query whose refreshes are slow, as across the WAN, starts usualOverlapCount of them in the time of one, but at least one per maxRefreshInterval.
	usualOverlapCount  = 4
	maxRefreshInterval = 200 * time.Millisecond
)

var tooManySharedCallsResponse = protocol.BuildReadError(command.CodeOverloaded,
	"the node has reached its limit of %d queries that wait for a shared read", maxSharedCallCount)

type readFunc = func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)

// sharedReader answers all identical queries of one kind with one refresh
// that starts after they have arrived. Each answer is therefore one that an
// unshared read could have returned, which joining a running refresh would not
// ensure. Refreshes overlap, so a call waits only a fraction of one for its own to start.
type sharedReader struct {
	interval   time.Duration
	read       func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse
	goroutines *goroutinePool
	shedCount  *atomic.Uint64
	// cost is the estimate of a refresh.
	cost uint32
	// keysByRequest is false if getSharedKey has all parameters of the queries.
	keysByRequest bool

	mutex sync.Mutex
	// topics has each query until an interval passes without a call or a running refresh.
	topics                  map[sharedKey]*sharedTopic
	callCount, runningCount int
}

// sharedKey has every parameter of a query that a sharedReader answers.
type sharedKey struct {
	objectID        uint64
	asset, currency string
	levelCount      uint32
	// encodedRequest is set for sharedReader.keysByRequest.
	encodedRequest string
}

func getSharedKey(request *sunreachv1.ReadRequest) sharedKey {
	key := routing.GetReadKey(request)
	return sharedKey{objectID: key.ObjectID, asset: key.Book.GetAsset(), currency: key.Book.GetCurrency(), levelCount: key.Book.GetLevelCount()}
}

func (k sharedKey) computeHash(seed maphash.Seed) uint64 {
	if k.objectID != 0 {
		return k.objectID
	}
	return maphash.Comparable(seed, k)
}

type sharedTopic struct {
	request *sunreachv1.ReadRequest
	// answers wait for the next refresh.
	answers []func(*sunreachv1.ReadResponse)
	// next schedules that refresh, and is nil without answers. isRequested says that it is due, and so in runningCount.
	next         *scheduler.SharedRead
	isRequested  bool
	runningCount int
	// lastDuration is that of the last refresh that has ended.
	lastDuration time.Duration
	// isIdle says that an interval has passed since the last start, so the next needs no timer.
	isIdle bool
}

// startRead is a ReadHandler.Start.
func (r *sharedReader) startRead(request *sunreachv1.ReadRequest, admitter scheduler.Admitter, _ func() bool, answer func(*sunreachv1.ReadResponse)) {
	key := getSharedKey(request)
	if r.keysByRequest {
		key.encodedRequest = string(grpccodec.AppendMessage(nil, request))
	}
	r.mutex.Lock()
	if r.callCount >= maxSharedCallCount {
		r.mutex.Unlock()
		r.shedCount.Add(1)
		answer(tooManySharedCallsResponse)
		return
	}
	defer r.mutex.Unlock()
	topic := r.topics[key]
	if topic == nil {
		topic = &sharedTopic{request: proto.CloneOf(request), isIdle: true} // Its call reuses request once it is answered.
		r.topics[key] = topic
	}
	topic.answers, r.callCount = append(topic.answers, answer), r.callCount+1
	if topic.next == nil {
		topic.next = new(scheduler.SharedRead)
	}
	topic.next.AddWaiter(admitter, scheduler.ClassRefresh)
	r.advanceTopic(key, topic)
}

// waitForRead is startRead for a goroutine whose work has been admitted. The response must not be modified.
func (r *sharedReader) waitForRead(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	responses := make(chan *sunreachv1.ReadResponse, 1)
	r.startRead(request, nil, nil, func(response *sunreachv1.ReadResponse) { responses <- response })
	select {
	case response := <-responses:
		if response == nil {
			return nil, errDraining
		}
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// advanceTopic starts the topic's next refresh if that is due and allowed, or forgets an unused topic. The caller holds the mutex.
func (r *sharedReader) advanceTopic(key sharedKey, topic *sharedTopic) {
	switch {
	case topic.isRequested:
		r.requestRefresh(key, topic)
	case !topic.isIdle:
	case len(topic.answers) == 0 && topic.runningCount == 0:
		delete(r.topics, key)
	case len(topic.answers) == 0:
	case topic.runningCount == 0 || topic.runningCount < maxTopicRefreshCount && r.runningCount < maxRefreshCount:
		topic.isIdle, topic.runningCount, r.runningCount = false, topic.runningCount+1, r.runningCount+1
		topic.isRequested = true
		r.requestRefresh(key, topic)
	}
}

func (r *sharedReader) requestRefresh(key sharedKey, topic *sharedTopic) {
	if next := topic.next; next.NeedsRequest() {
		next.RequestStart(r.cost, func(release scheduler.Release) {
			r.goroutines.startTask(func() {
				defer release(0)
				r.runRefresh(key, topic, next)
			})
		})
	}
}

// runRefresh does nothing if another flow has admitted the same refresh earlier.
func (r *sharedReader) runRefresh(key sharedKey, topic *sharedTopic, admitted *scheduler.SharedRead) {
	r.mutex.Lock()
	if topic.next != admitted {
		r.mutex.Unlock()
		return
	}
	answers, interval := topic.answers, max(r.interval, min(topic.lastDuration/usualOverlapCount, maxRefreshInterval))
	topic.answers, topic.next, topic.isRequested = nil, nil, false
	r.mutex.Unlock()
	time.AfterFunc(interval, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		topic.isIdle = true
		r.advanceTopic(key, topic)
	})

	startedAt := time.Now()
	var response *sunreachv1.ReadResponse
	if panics.Catch(func() { response = r.read(topic.request) }) != nil {
		response = newPanicResponse()
	}
	duration := time.Since(startedAt)
	for _, answer := range answers {
		_ = panics.Catch(func() { answer(response) }) // That call ends with its caller's timeout.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	topic.lastDuration = duration
	topic.runningCount, r.runningCount, r.callCount = topic.runningCount-1, r.runningCount-1, r.callCount-len(answers)
	r.advanceTopic(key, topic)
}
