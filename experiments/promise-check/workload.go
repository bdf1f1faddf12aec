package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/client"
)

const (
	playersPerRegion = 60
	// receiptPrefix starts the keys that are no UUIDv7.
	receiptPrefix = "receipt-"
	// maxConcurrencyPerCore bounds the operations in progress. Further ones are
	// skipped. The WAN emulator runs in this process, so a workload that saturates
	// its cores also cuts every link.
	maxConcurrencyPerCore = 125
	// unlimitedAttemptCount makes retryWrite continue until its context ends.
	unlimitedAttemptCount = -1
	// probeTimeout lets a node with an empty disk obtain the live state on a starved machine.
	probeTimeout = 30 * time.Second
)

// workload generates requests from what earlier responses have revealed.
type workload struct {
	nodes   *nodeSet
	players []string

	// mutex guards the remaining fields, and the attempts of every write.
	mutex  sync.Mutex
	record *record
	// snapshots has the latest read of each player.
	snapshots                               map[string]*sunreachv1.Player
	offers, auctions, dropAuctions          []*sunreachv1.Listing
	dropIDs, drawIDs, tradeIDs, itemSerials []uint64
	// customerIDs has each customer's first ID, and newIDs the successor of each ID.
	customerIDs    []string
	newIDs         map[string]string
	receipts, mail []objectOfPlayer
}

func newWorkload(nodes *nodeSet) *workload {
	w := &workload{nodes: nodes, record: &record{excludesFrozenOrders: true}, snapshots: map[string]*sunreachv1.Player{}, newIDs: map[string]string{}}
	for account := 1; account <= playersPerRegion; account++ {
		for _, region := range regionNames {
			w.players = append(w.players, fmt.Sprintf("%s:%d", region, account))
		}
	}
	return w
}

func (w *workload) createPlayers(ctx context.Context) error {
	return runConcurrently(w.players, func(player string) error {
		created := w.addWrite(&sunreachv1.WriteRequest{Player: player, IdempotencyKey: client.NewKey(), Operation: newMint(newAmount("gold", 2000))})
		if result := w.retryWrite(ctx, created, 20); result.Outcome != outcomeOK {
			return fmt.Errorf("create player %s: %v", player, result)
		}
		return nil
	})
}

// probePlayers retries a mint for every player, and so on every shard, until it is final or probeTimeout has passed.
func (w *workload) probePlayers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_ = runConcurrently(w.players, func(player string) error {
		w.retryWrite(ctx, w.addWrite(&sunreachv1.WriteRequest{Player: player, IdempotencyKey: client.NewKey(), Operation: newMint(newAmount("gold", 1))}), unlimitedAttemptCount)
		return nil
	})
}

// runWorkers starts operations at a fixed rate until ctx ends, and waits for them.
func (w *workload) runWorkers(ctx context.Context, seed uint64, rate int) {
	var operations sync.WaitGroup
	defer operations.Wait()
	semaphore, start := make(chan struct{}, maxConcurrencyPerCore*runtime.GOMAXPROCS(0)), time.Now()
	for index := 1; ctx.Err() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		select {
		case semaphore <- struct{}{}:
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			// The first accounts are far busier than the rest.
			current := &session{workload: w, ctx: ctx, Rand: random, player: w.players[random.IntN(1+random.IntN(len(w.players)))]}
			operations.Go(func() {
				defer func() { <-semaphore }()
				switch {
				case index%rate == 1:
					current.createDrop(index/rate%2 == 1)
				case index%rate == 3 && index/rate < len(w.players)-1:
					// The first player is left out, because it is the flood's.
					current.freezePlayer(w.players[1+index/rate])
				default:
					current.runOperation()
				}
			})
		default:
		}
	}
}

func (w *workload) addWrite(request *sunreachv1.WriteRequest) *write {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	added := &write{request: request, start: getTime()}
	w.record.writes = append(w.record.writes, added)
	return added
}

// sendAttempt sends one attempt of the given kind and records it.
func (w *workload) sendAttempt(ctx context.Context, target *write, kind attemptKind) *sunreachv1.WriteResponse {
	sent, player, key := attempt{kind: kind, start: getTime()}, target.request.Player, target.request.IdempotencyKey
	switch kind {
	case attemptWrite:
		sent.route, sent.response = w.nodes.sendWrite(ctx, target.request)
	case attemptRepeat:
		repeated := proto.CloneOf(target.request)
		repeated.Player = w.getLatestID(player)
		sent.route, sent.response = w.nodes.sendWrite(ctx, repeated)
	case attemptConflict:
		sent.route, sent.response = w.nodes.sendWrite(ctx, &sunreachv1.WriteRequest{Player: player, IdempotencyKey: key, Operation: newMint(newAmount("gold", 1e6))})
	case attemptAbandon:
		abandon := &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}}
		sent.route, sent.response = w.nodes.sendWrite(ctx, &sunreachv1.WriteRequest{Player: player, IdempotencyKey: key, Operation: abandon})
	case attemptStatus:
		status := w.nodes.sendRead(ctx, getRegion(player), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{
			GetRequestStatus: &sunreachv1.GetRequestStatusRequest{Player: player, IdempotencyKey: key},
		}})
		if sent.route, sent.response = status.route, status.response.GetRequestStatus(); sent.response == nil {
			sent.response = &sunreachv1.WriteResponse{Outcome: outcomeError, Error: status.response.GetError()}
		}
	}
	w.addAttempt(target, sent)
	return sent.response
}

// addAttempt records an attempt that has just ended.
func (w *workload) addAttempt(target *write, sent attempt) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sent.end = getTime()
	target.attempts = append(target.attempts, sent)
	if sent.kind != attemptRepeat {
		w.followMove(target.request, sent.response)
	}
}

func (w *workload) retryWrite(ctx context.Context, target *write, maxAttemptCount int) *sunreachv1.WriteResponse {
	for attemptCount := 1; ; attemptCount++ {
		response := w.sendAttempt(ctx, target, attemptWrite)
		if isFinal(response) || response.Outcome == outcomeError || attemptCount == maxAttemptCount || ctx.Err() != nil {
			return response
		}
		time.Sleep(time.Duration(min(attemptCount, 10)) * 100 * time.Millisecond)
	}
}

// sendRead records an answered read, and returns nil unless it succeeded.
func (w *workload) sendRead(ctx context.Context, region int, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	return w.addRead(w.nodes.sendRead(ctx, region, request))
}

func (w *workload) addRead(result *read) *sunreachv1.ReadResponse {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if result.response.GetResult() == nil {
		if result.response != nil {
			w.record.failedReads = append(w.record.failedReads, result)
		}
		return nil
	}
	w.record.reads = append(w.record.reads, result)
	if player := result.response.GetPlayer(); player != nil {
		w.snapshots[player.Player] = player
	}
	return result.response
}

// session is one player's sequence of dependent requests.
type session struct {
	*workload
	*rand.Rand
	ctx    context.Context
	player string
	token  token.Token
}

// newKey returns a recent, late, opaque or expired key.
func (s *session) newKey() (key string, isExpired bool) {
	name, age := fmt.Sprintf("%s%x", receiptPrefix, s.Uint64()), time.Duration(0)
	switch choice := s.IntN(100); {
	case choice < 15:
		return name, false
	case choice < 25: // It leaves the shard's memory while it is being retried.
		age = 55*time.Second + time.Duration(s.Int64N(int64(6*time.Second)))
	case choice < 35:
		age = time.Duration(s.Int64N(int64(23 * time.Hour)))
	case choice < 36:
		age = 25 * time.Hour
	}
	return client.DeriveKey(time.Now().Add(-age), name), age > 24*time.Hour
}

// sendWrite sends request once, twice concurrently, concurrently with abandon_key, or until it is final. It returns nil unless the outcome is ok.
func (s *session) sendWrite(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	var isExpired bool
	request.IdempotencyKey, isExpired = s.newKey()
	if request.Player = s.player; s.IntN(4) == 0 {
		request.WaitMs = new(uint32(s.IntN(2) * 50))
	}
	target, maxAttemptCount := s.addWrite(request), 8
	target.isExpired = isExpired
	var duplicate sync.WaitGroup
	defer duplicate.Wait()
	switch choice := s.IntN(20); {
	case choice < 5:
		maxAttemptCount = 1
	case choice < 10:
		duplicate.Go(func() { s.sendAttempt(s.ctx, target, attemptWrite) })
	case choice == 10:
		duplicate.Go(func() { s.sendAttempt(s.ctx, target, attemptAbandon) })
	}
	response := s.retryWrite(s.ctx, target, maxAttemptCount)
	if s.mergeToken(response.ConsistencyToken); response.Outcome != outcomeOK {
		return nil
	}
	return response
}

// replayWrite repeats an earlier key, which is recent half of the time.
func (s *session) replayWrite() {
	s.mutex.Lock()
	target := selectRecent(s.Rand, s.record.writes, []int{500, len(s.record.writes)}[s.IntN(2)])
	kinds := []attemptKind{attemptWrite, attemptStatus, attemptAbandon}
	if len(target.attempts) > 0 && (isFinal(target.attempts[0].response) || target.attempts[0].response.Outcome == outcomePending) {
		kinds = append(kinds, attemptConflict)
	}
	s.mutex.Unlock()
	s.sendAttempt(s.ctx, target, kinds[s.IntN(len(kinds))])
}

func (s *session) mergeToken(text string) {
	parsed, _ := token.Parse(text) // The checker reports a malformed token.
	s.token.Merge(parsed)
}

// selectRecent returns one of the last maxCount values, or the zero value.
func selectRecent[T any](random *rand.Rand, values []T, maxCount int) (value T) {
	if len(values) == 0 {
		return value
	}
	return values[len(values)-1-random.IntN(min(len(values), maxCount))]
}

// selectShared is selectRecent for a field of the workload.
func selectShared[T any](s *session, values *[]T, maxCount int) T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return selectRecent(s.Rand, *values, maxCount)
}

func appendShared[T any](s *session, values *[]T, value T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*values = append(*values, value)
}
