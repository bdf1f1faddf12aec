package server

import (
	"testing"
	"testing/synctest"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// deferringBackend passes each call to the test, which completes it.
type deferringBackend struct {
	inventoryBackend
	calls chan *rpc.Call
}

func (b *deferringBackend) Submit(calls []*rpc.Call) {
	for _, call := range calls {
		call.Response = &b.response
		b.calls <- call
	}
}

// recordingStream records when each message has been sent.
type recordingStream struct {
	*limitedStream
	sendTimes []time.Time
}

func (s *recordingStream) SendMsg(frame any) error {
	err := s.limitedStream.SendMsg(frame)
	s.sendTimes = append(s.sendTimes, time.Now())
	return err
}

// The second request arrives during the transmission of the first one's response. The half-close wakes the writer without a response.
func TestStreamSendsHeartbeatsWhileItOwesAResponse(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		backend := &deferringBackend{calls: make(chan *rpc.Call)}
		s, limited := newLimitedStream(t, backend, &backend.inventoryBackend)
		stream := &recordingStream{limitedStream: limited}
		go func() { stream.serveDone <- s.serveBatchStream(stream) }()
		sendRead := func() []*rpc.Call {
			read := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:1"}}}
			stream.requests <- grpccodec.AppendMessage(nil, &sunreachv1.BatchRequest{ReadIds: []uint64{0}, Reads: []*sunreachv1.ReadRequest{read}})
			return []*rpc.Call{<-backend.calls}
		}
		calls := sendRead()
		time.Sleep(heartbeatInterval / 2)
		calls[0].Receiver.Complete(calls)
		synctest.Wait()
		calls = sendRead()
		time.Sleep(5*heartbeatInterval + heartbeatInterval/2)
		close(stream.requests)
		time.Sleep(5 * heartbeatInterval)
		calls[0].Receiver.Complete(calls)
		if err := <-stream.serveDone; err != nil {
			t.Fatal(err)
		}
		const maxTransmissionTime = 2 * time.Millisecond
		for index, sentAt := range stream.sendTimes[1:] {
			if silence := sentAt.Sub(stream.sendTimes[index]); silence > heartbeatInterval+maxTransmissionTime {
				t.Errorf("the silence after message %d is %v, expected at most %v", index, silence, heartbeatInterval)
			}
		}
	})
}
