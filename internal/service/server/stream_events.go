package server

import "time"

// heartbeatInterval is the longest silence of a stream with outstanding calls.
const heartbeatInterval = 100 * time.Millisecond

// streamEvents are the reasons, other than responses, for which a stream sends a message. The stream's mutex guards them.
//
// They are rare, so the writer waits on one channel, and no message touches a timer. With a select and a
// timer for each message, and a wake-up to start the heartbeats, the writer's loop cost over half as much as its system call.
type streamEvents struct {
	isMessageDue bool
	// silentSince is the time of the last message, or of the first request that the stream owes an answer since.
	silentSince time.Time
	// isImpaired is what the last message said. The client learns that an impairment lasts without sending a request.
	isImpaired       bool
	heartbeat        *time.Timer
	isHeartbeatArmed bool
}

// armHeartbeat starts a silence now. The caller holds s.mutex.
func (s *batchStream) armHeartbeat() {
	events := &s.events
	if events.silentSince = time.Now(); events.isHeartbeatArmed {
		return
	}
	if events.isHeartbeatArmed = true; events.heartbeat == nil {
		events.heartbeat = time.AfterFunc(heartbeatInterval, s.checkSilence)
	} else {
		events.heartbeat.Reset(heartbeatInterval)
	}
}

// checkSilence runs about once in a heartbeatInterval while the stream is in use.
func (s *batchStream) checkSilence() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events := &s.events
	switch remaining := heartbeatInterval - time.Since(events.silentSince); {
	case s.isWriterDone || s.outstandingCount == 0 && !events.isImpaired:
		events.isHeartbeatArmed = false
	case remaining > 0:
		events.heartbeat.Reset(remaining)
	default:
		events.isHeartbeatArmed, events.isMessageDue = false, true
		notify(s.writerSignal)
	}
}

// cancelWriter follows the end of the RPC's context.
func (s *batchStream) cancelWriter() {
	s.isCancelled.Store(true)
	notify(s.writerSignal)
}

// watchEvents wakes the writer for a new topology, a drain, the end of the token and the end of the RPC, until writerDone is closed.
func (s *batchStream) watchEvents(topologySignal, writerDone <-chan struct{}) {
	var drainTimeout <-chan time.Time
	for drainSignal, tokenSignal := s.server.serving.Done(), s.call.ctx.Done(); ; {
		select {
		case <-topologySignal:
			topologySignal = *s.server.topologySignal.Load()
		case <-drainSignal:
			s.isDraining.Store(true)
			drainSignal = nil
		case <-tokenSignal:
			if tokenSignal = nil; s.call.getCancellation() == nil {
				continue // The RPC has ended.
			}
			s.isDraining.Store(true)
			drainTimeout = time.After(batchDrainTimeout)
		case <-drainTimeout:
			s.finishReading(s.call.getCancellation())
			continue
		case <-s.rpc.Context().Done():
			s.cancelWriter()
			return
		case <-writerDone:
			return
		}
		s.mutex.Lock()
		s.events.isMessageDue = true
		s.mutex.Unlock()
		notify(s.writerSignal)
	}
}
