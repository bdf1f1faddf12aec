package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// A batch that reaches batchSizeBytes or batchRequestCount is sent without
	// waiting for the send window.
	batchSizeBytes    = 128 << 10
	batchRequestCount = 2048
	// maxUnsentSizeBytes bounds the requests that wait for flow control.
	maxUnsentSizeBytes = 32 << 20

	latencyPerSendWindow   = 8
	maxAdaptiveSendWindow  = 10 * time.Millisecond
	baseLatencySampleCount = 16
)

// stream is one Batch RPC on a connection of its own.
type stream struct {
	client *Client
	node   *node
	lane   lane
	rpc    batchTransport
	cancel context.CancelCauseFunc
	// isUsable is false while the stream is silent, and once it is retired.
	isUsable atomic.Bool
	// retired is closed once the stream accepts no more requests.
	retired chan struct{}
	// sendSignal wakes the sender when a batch starts or is full.
	sendSignal chan struct{}
	// isDispatching is true while the receiver runs callbacks instead of reading.
	isDispatching atomic.Bool
	// baseLatency follows the fastest responses other than overloaded, downwards at
	// once and upwards as a moving average, so that requests that wait for other
	// regions do not raise it.
	baseLatency atomic.Int64
	// stalledNodeIDs are those of the latest message, or nil.
	stalledNodeIDs atomic.Pointer[[]uint32]
	rounds         roundSchedule

	mutex    sync.Mutex
	attempts attemptTable
	unsent   sendBuffer
	watchdog watchdog
}

// sendBuffer holds consecutive encoded BatchRequests.
type sendBuffer struct {
	data []byte
	// batchEnds are the end offsets of the full batches in data.
	batchEnds []int
	// openBatchStart and openBatchCount describe the batch after them.
	openBatchStart int
	openBatchCount int
	// earliestDeadline is that of the buffer's calls. cancelCount is the client's when the first was added.
	earliestDeadline time.Duration
	cancelCount      uint64
}

// openStream connects to member and waits for its first message.
func openStream(ctx context.Context, member *node, class lane) (*stream, error) {
	client := member.client
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := time.AfterFunc(connectTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	rpc, connection, greeting, err := openTransport(ctx, member.address, client.options)
	if err != nil {
		cancel(err)
		return nil, err
	}
	s := &stream{client: client, node: member, lane: class, rpc: rpc, cancel: cancel, retired: make(chan struct{}), sendSignal: make(chan struct{}, 1)}
	s.isUsable.Store(true)
	s.applyControlFields(greeting)
	client.goroutines.Go(s.runSender)
	client.goroutines.Go(func() {
		cancel(s.runReceiver())
		_ = connection.Close()
		s.retire()
		s.failAttempts(math.MaxInt64, abandonAttempt, fmt.Sprintf("the stream to %s ended: %v", member.address, context.Cause(ctx)))
	})
	return s, nil
}

// retire stops new requests. The sender then flushes and half-closes the
// stream, and the server ends it after the last response.
func (s *stream) retire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isRetired() {
		s.isUsable.Store(false)
		close(s.retired)
	}
}

func (s *stream) isRetired() bool {
	select {
	case <-s.retired:
		return true
	default:
		return false
	}
}

// enqueue starts an attempt of call, unless the stream cannot take it.
func (s *stream) enqueue(call *Call, now time.Duration) (id uint64, isEnqueued bool) {
	s.mutex.Lock()
	unsent := &s.unsent
	if !s.isUsable.Load() || len(unsent.data) > maxUnsentSizeBytes {
		s.mutex.Unlock()
		return 0, false
	}
	call.attemptStart = now
	if call.AttemptCount++; call.AttemptCount == 1 {
		call.FirstNode = s.node.id
	}
	id = s.attempts.add(call, call.getFirstCheckTime())
	needsSignal := len(unsent.data) == 0
	if needsSignal {
		unsent.earliestDeadline, unsent.cancelCount = call.deadline, s.client.cancelCount.Load()
	}
	unsent.earliestDeadline = min(unsent.earliestDeadline, call.deadline)
	unsent.data = grpccodec.AppendElement(unsent.data, call.kind, id, call.encoded)
	unsent.openBatchCount++
	if unsent.openBatchCount == batchRequestCount || len(unsent.data)-unsent.openBatchStart >= batchSizeBytes {
		unsent.batchEnds = append(unsent.batchEnds, len(unsent.data))
		unsent.openBatchStart, unsent.openBatchCount, needsSignal = len(unsent.data), 0, true
	}
	s.armWatchdog()
	s.mutex.Unlock()
	if needsSignal {
		select {
		case s.sendSignal <- struct{}{}:
		default:
		}
	}
	return id, true
}

// runSender sends at most one batch per send window, or per round of a busy node, unless batches fill up.
func (s *stream) runSender() {
	var sending sendBuffer
	var windowEnd time.Duration
	timer := time.NewTimer(0)
	for isLast, isFirstBatch := false, true; !isLast; {
		select {
		case <-s.sendSignal:
		case <-s.retired:
			isLast = true
		}
		now := s.client.getTime()
		earliest := max(now, windowEnd)
		roundDelay, isAligned := s.rounds.getSendDelay(earliest)
		if delay := earliest + roundDelay - now; delay > 0 && !isLast && s.shouldWaitForWindow(&sending) {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-s.sendSignal:
				isAligned = false
			}
		} else {
			isAligned = false
		}
		windowEnd = s.client.getTime() + s.getSendWindow()
		s.mutex.Lock()
		sending, s.unsent = s.unsent, sendBuffer{data: sending.data[:0], batchEnds: sending.batchEnds[:0]}
		s.mutex.Unlock()
		start := 0
		for _, end := range append(sending.batchEnds, len(sending.data)) {
			batch := s.prepareBatch(sending.data[start:end], &sending)
			if isAligned && len(batch) > 0 && end == len(sending.data) {
				batch = append(batch, encodedAlignedField...)
			}
			if isFirstBatch && len(batch) > 0 {
				batch, isFirstBatch = slices.Concat(batch, encodedRepeatedReadsField), false
			}
			// The receiver reports the cause of a failed send.
			if len(batch) > 0 && s.rpc.SendMsg(&grpccodec.Frame{Data: batch}) != nil {
				return
			}
			start = end
		}
	}
	_ = s.rpc.CloseSend()
}

// prepareBatch returns batch, a part of source, without the requests whose call has
// ended while they waited for the send window or for flow control.
func (s *stream) prepareBatch(batch []byte, source *sendBuffer) []byte {
	if len(batch) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.client.getTime(); now >= source.earliestDeadline || s.client.cancelCount.Load() != source.cancelCount {
		var decoded grpccodec.Batch
		_ = decoded.Decode(batch, math.MaxInt) // enqueue has encoded it.
		batch = nil
		for kind, elements := range decoded.Elements {
			for index, element := range elements {
				if id := decoded.IDs[kind][index]; s.attempts.checkUnsent(id, now) {
					batch = grpccodec.AppendElement(batch, grpccodec.Kind(kind), id, element)
				}
			}
		}
	}
	if len(batch) > 0 {
		s.watchdog.isMessageDue = true
		s.armWatchdog()
	}
	return batch
}

// getSendWindow returns the minimum interval between two batches. A batch costs
// both sides as much CPU as tens of requests, so a distant or overloaded node
// gets fewer of them, for a small share of its latency.
func (s *stream) getSendWindow() time.Duration {
	return max(s.client.options.SendWindow, min(time.Duration(s.baseLatency.Load())/latencyPerSendWindow, maxAdaptiveSendWindow))
}

// observeLatency records the lowest latency in one response message.
func (s *stream) observeLatency(latency time.Duration) {
	current := s.baseLatency.Load()
	s.baseLatency.Store(min(int64(latency), current+(int64(latency)-current)/baseLatencySampleCount))
}

// shouldWaitForWindow is false if a batch is full, or if the caller sends one
// request at a time, because waiting would then add nothing to the batch.
func (s *stream) shouldWaitForWindow(previous *sendBuffer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSequential := previous.openBatchCount <= 1 && s.attempts.count <= 1
	return !isSequential && len(s.unsent.batchEnds) == 0
}

// runReceiver dispatches responses and returns why the stream ended.
func (s *stream) runReceiver() error {
	var frame grpccodec.Frame
	var batch grpccodec.Batch
	var recipients []recipient
	for {
		s.isDispatching.Store(false)
		if err := s.rpc.RecvMsg(&frame); errors.Is(err, io.EOF) {
			return errors.New("the server closed it")
		} else if err != nil {
			return err
		}
		s.isDispatching.Store(true)
		var control sunreachv1.BatchResponse
		if err := errors.Join(batch.Decode(frame.Data, math.MaxInt), control.UnmarshalVT(batch.OtherFields)); err != nil {
			return err
		}
		s.applyControlFields(&control)
		s.rounds.observeResponse(&control, len(frame.Data), s.client.getTime())

		recipients = recipients[:0]
		s.mutex.Lock()
		s.recordMessage()
		for _, ids := range batch.IDs {
			for _, id := range ids {
				recipients = append(recipients, s.attempts.remove(id))
			}
		}
		s.mutex.Unlock()
		s.dispatchResponses(&batch, recipients)
		clear(recipients)
	}
}

// dispatchResponses passes each element of batch to its recipient, if it has one.
func (s *stream) dispatchResponses(batch *grpccodec.Batch, recipients []recipient) {
	var retryTokenCounts [classCount]float64
	searchCount := 0
	now, latestStart, latestSearchStart := s.client.getTime(), time.Duration(0), time.Duration(0)
	for kind, elements := range batch.Elements {
		for index, element := range elements {
			if len(element) == 0 && index > 0 && grpccodec.Kind(kind) == grpccodec.KindRead {
				element, elements[index] = elements[index-1], elements[index-1]
			}
			if index%recipientPrefetchCount == 0 && index+1 < len(elements) {
				prefetchRecipients(recipients[index:min(index+recipientPrefetchCount, len(elements))])
			}
			if call := recipients[index].call; call != nil {
				call.decodeResponse(element)
				_, detail := call.getOutcome()
				if detail.GetCode() == codeUnavailable || detail.GetCode() == codeUnknown {
					s.client.routes.Load().suspectNode(s.node, call, now)
				}
				if call.class == classSearch && detail.GetCode() == codeOverloaded && s.redirectRefusedSearch(call, now) {
					continue
				}
				isSearch := call.search != nil && detail == nil
				if call.ReadResponse.GetRelayed() {
					s.observeRelay(call, now)
				} else if isSearch {
					s.node.searches.countLocalAnswer()
				}
				if isSearch {
					latestSearchStart, searchCount = max(latestSearchStart, call.attemptStart), searchCount+1
				}
				retryTokenCounts[call.class] += call.getRetryTokens(detail.GetCode())
				if detail.GetCode() != codeOverloaded {
					latestStart = max(latestStart, call.attemptStart)
				}
				s.client.finishAttempt(call, s, now)
			} else if hedge := recipients[index].hedge; hedge != nil {
				if hedge.searchStream == s {
					latestSearchStart = max(latestSearchStart, hedge.searchStart)
				}
				hedge.receiveResponse(grpccodec.Kind(kind), element, now)
			}
		}
		recipients = recipients[len(elements):]
	}
	for class, tokenCount := range retryTokenCounts {
		if tokenCount != 0 {
			s.client.classes[class].retryBudget.add(tokenCount)
		}
	}
	if latestStart > 0 {
		s.observeLatency(now - latestStart)
	}
	if latestSearchStart > 0 {
		s.node.searches.observeLatency(now - latestSearchStart)
		s.client.searchHedgeBudget.add(hedgeTokensPerSearch * float64(searchCount))
	}
}

func (s *stream) applyControlFields(response *sunreachv1.BatchResponse) {
	if table := s.client.routes.Load(); table != nil {
		table.applyLeaderHints(response.GetLeaders())
		s.applyVerdicts(table, response.GetStalledNodeIds())
		if response.GetTopologyVersion() > table.version {
			s.client.requestRefresh()
		}
	}
	if response.GetImpaired() {
		s.node.suspectedUntil.Store(int64(s.client.getTime() + suspicionDuration))
	}
	if response.GetDraining() {
		s.retire()
	}
}

var encodedRepeatedReadsField = grpccodec.AppendMessage(nil, &sunreachv1.BatchRequest{AcceptsRepeatedReads: true})
