package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/grpccodec"
)

const (
	// A batch that reaches batchSizeBytes or batchRequestCount is sent without
	// waiting for the send window.
	batchSizeBytes    = 128 << 10
	batchRequestCount = 2048
	// maxUnsentSizeBytes bounds the requests that wait for flow control.
	maxUnsentSizeBytes = 32 << 20
)

// stream is one Batch RPC on a connection of its own.
type stream struct {
	client *Client
	node   *node
	lane   lane
	rpc    grpc.ClientStream
	cancel context.CancelCauseFunc
	// isUsable is false while the stream is silent, and once it is retired.
	isUsable atomic.Bool
	// retired is closed once the stream accepts no more requests.
	retired chan struct{}
	// sendSignal wakes the sender when a batch starts or is full.
	sendSignal chan struct{}
	// isDispatching is true while the receiver runs callbacks instead of reading.
	isDispatching atomic.Bool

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
}

// openStream connects to member and waits for its first message.
func openStream(ctx context.Context, member *node, class lane) (*stream, error) {
	client := member.client
	connection, err := Dial(member.address, client.options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := time.AfterFunc(connectTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	var greeting sunreachv1.BatchResponse
	rpc, err := sunreachv1.NewEconomyServiceClient(connection).Batch(ctx)
	if err == nil {
		err = rpc.RecvMsg(&greeting)
	}
	if err != nil {
		cancel(err)
		_ = connection.Close()
		return nil, err
	}
	s := &stream{client: client, node: member, lane: class, rpc: rpc, cancel: cancel, retired: make(chan struct{}), sendSignal: make(chan struct{}, 1)}
	s.isUsable.Store(true)
	s.applyControlFields(&greeting)
	client.goroutines.Go(s.runSender)
	client.goroutines.Go(func() {
		cancel(s.runReceiver())
		_ = connection.Close()
		s.retire()
		s.failAttempts(math.MaxInt64, fmt.Sprintf("the stream to %s ended: %v", member.address, context.Cause(ctx)))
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

// enqueue starts an attempt of call, and reports whether the stream took it.
func (s *stream) enqueue(call *Call, now time.Duration) bool {
	s.mutex.Lock()
	unsent := &s.unsent
	if !s.isUsable.Load() || len(unsent.data) > maxUnsentSizeBytes {
		s.mutex.Unlock()
		return false
	}
	call.attemptStart = now
	if call.AttemptCount++; call.AttemptCount == 1 {
		call.FirstNode = s.node.id
	}
	id := s.attempts.add(call, min(now+call.attemptTimeout, call.deadline))
	needsSignal := len(unsent.data) == 0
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
	return true
}

// runSender sends at most one batch per send window, unless batches fill up.
func (s *stream) runSender() {
	var sending sendBuffer
	var windowEnd time.Duration
	timer := time.NewTimer(0)
	for isLast := false; !isLast; {
		select {
		case <-s.sendSignal:
		case <-s.retired:
			isLast = true
		}
		if delay := windowEnd - s.client.getTime(); delay > 0 && s.shouldWaitForWindow(&sending) {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-s.sendSignal:
			}
		}
		windowEnd = s.client.getTime() + s.client.options.SendWindow
		s.mutex.Lock()
		sending, s.unsent = s.unsent, sendBuffer{data: sending.data[:0], batchEnds: sending.batchEnds[:0]}
		s.mutex.Unlock()
		start := 0
		for _, end := range append(sending.batchEnds, len(sending.data)) {
			// The receiver reports the cause of a failed send.
			if end > start && s.rpc.SendMsg(&grpccodec.Frame{Data: sending.data[start:end]}) != nil {
				return
			}
			start = end
		}
	}
	_ = s.rpc.CloseSend()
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
	var calls []*Call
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

		calls = calls[:0]
		s.mutex.Lock()
		s.recordMessage()
		for _, ids := range batch.IDs {
			for _, id := range ids {
				calls = append(calls, s.attempts.remove(id))
			}
		}
		s.mutex.Unlock()
		now, index := s.client.getTime(), 0
		for _, elements := range batch.Elements {
			for _, element := range elements {
				// The call is nil if its attempt has timed out or moved to another node.
				if call := calls[index]; call != nil {
					call.decodeResponse(element)
					if _, detail := call.getOutcome(); detail.GetCode() == codeUnavailable || detail.GetCode() == codeUnknown {
						s.client.routes.Load().suspectNode(s.node, call, now)
					}
					s.client.finishAttempt(call, s, now)
				}
				index++
			}
		}
		clear(calls)
	}
}

func (s *stream) applyControlFields(response *sunreachv1.BatchResponse) {
	if table := s.client.routes.Load(); table != nil {
		table.applyLeaderHints(response.GetLeaders())
		if response.GetTopologyVersion() > table.version {
			s.client.requestRefresh()
		}
	}
	if response.GetDraining() {
		s.retire()
	}
}

// failAttempts gives the outcome unknown to the attempts whose deadline is not
// after cutoff.
func (s *stream) failAttempts(cutoff time.Duration, message string) {
	s.mutex.Lock()
	calls := s.attempts.removeExpired(cutoff)
	s.mutex.Unlock()
	now := s.client.getTime()
	for _, call := range calls {
		call.setFailure(sunreachv1.Outcome_OUTCOME_UNKNOWN, codeUnknown, message)
		s.client.finishAttempt(call, s, now)
	}
}
