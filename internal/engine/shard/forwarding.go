package shard

import (
	"encoding/binary"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// forwardingTimeout is how long, beyond Call.Wait, a node waits for the result
// of a forwarded call. It exceeds the peer's routingTimeout plus a round trip.
const forwardingTimeout = 2 * time.Second

// vtMessage is a protobuf message with generated marshalling.
type vtMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// appendMessage appends message as wire.AppendBytes would its encoding.
func appendMessage(buffer []byte, message vtMessage) []byte {
	size := message.SizeVT()
	buffer = slices.Grow(binary.AppendUvarint(buffer, uint64(size)), size)
	if _, err := message.MarshalToSizedBufferVT(buffer[len(buffer) : len(buffer)+size]); err != nil {
		panic(err) // Only a message that changes during the call can fail.
	}
	return buffer[:len(buffer)+size]
}

func (e *Engine) forwardCall(call *Call, to *peer) {
	e.statistics.forwardedCount++
	wait := max(0, call.SubmittedAt+call.Wait-e.now)
	call.Deadline = e.now + wait + forwardingTimeout
	id := to.firstCallID + uint64(to.calls.Len())
	to.calls.PushBack(call)
	e.awaitAnswer(to)
	if !to.hasCalls {
		to.hasCalls = true
		e.forwardPeers = append(e.forwardPeers, to)
	}
	buffer := binary.LittleEndian.AppendUint64(e.beginRecord(to, recordCall), id)
	buffer = binary.AppendUvarint(append(buffer, call.HopCount+1), uint64(call.Shard))
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, uint64(wait.Milliseconds())), call.Command != nil)
	if call.Command != nil {
		to.live = wire.AppendBytes(buffer, call.Command)
	} else {
		to.live = appendMessage(buffer, call.Query)
	}
}

func (e *Engine) receiveCall(from *peer, decoder *wire.Decoder) {
	call := &Call{Tag: decoder.ReadUint64(), Attempt: rpc.Attempt{Origin: from.id, HopCount: decoder.ReadUint8()}}
	call.Shard = e.readShard(decoder)
	call.Wait = time.Duration(decoder.ReadUvarint()) * time.Millisecond
	if isWrite, payload := decoder.ReadBool(), decoder.ReadBytes(); isWrite {
		if call.Command = payload; len(payload) == 0 {
			decoder.Fail()
		}
	} else if call.Query = new(sunreachv1.ReadRequest); call.Query.UnmarshalVT(payload) != nil {
		decoder.Fail()
	}
	if decoder.Err() == nil {
		e.startCall(call)
	}
}

func (e *Engine) sendResult(call *Call) {
	to := e.peers[call.Origin]
	if to == nil {
		return
	}
	buffer := binary.LittleEndian.AppendUint64(e.beginRecord(to, recordResult), call.Tag)
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, uint64(call.Leader)), call.HasWaited)
	if to.live = wire.AppendBool(call.Result.Append(buffer), call.Response != nil); call.Response != nil {
		to.live = appendMessage(to.live, call.Response)
	}
}

func (e *Engine) receiveResult(from *peer, decoder *wire.Decoder) {
	index := decoder.ReadUint64() - from.firstCallID
	leader, hasWaited := topology.NodeID(decoder.ReadUvarint()), decoder.ReadBool()
	var result command.Result
	result.Decode(decoder)
	var response *sunreachv1.ReadResponse
	if decoder.ReadBool() {
		if response = new(sunreachv1.ReadResponse); response.UnmarshalVT(decoder.ReadBytes()) != nil {
			decoder.Fail()
		}
	}
	if decoder.Err() != nil || index >= uint64(from.calls.Len()) || *from.calls.At(int(index)) == nil {
		return
	}
	call := *from.calls.At(int(index))
	*from.calls.At(int(index)) = nil
	from.trimCalls()
	from.confirmRoute()
	call.Result, call.Response, call.Leader, call.HasWaited = result, response, leader, hasWaited
	e.recordRelay(call.Shard, result.Code != command.CodeUnavailable && result.Code != command.CodeUnknown)
	if e.peers[leader] != nil && e.getLocalLeader(call.Shard) == nil {
		e.setLeaderHint(call.Shard, leader)
	}
	e.completeCall(call)
}

// trimCalls drops the answered calls at the front of the peer's window.
func (p *peer) trimCalls() {
	for p.calls.Len() > 0 && *p.calls.At(0) == nil {
		p.calls.PopFront()
		p.firstCallID++
	}
}

// recallForwardedCalls stops waiting for the peer's answer to the calls that
// match, and routes them again. The peer may still execute its copies.
func (e *Engine) recallForwardedCalls(from *peer, matches func(*Call) bool) {
	for index := range from.calls.Len() {
		if slot := from.calls.At(index); *slot != nil && matches(*slot) {
			(*slot).MayHaveEffect = (*slot).Command != nil
			e.deferCall(*slot)
			*slot = nil
		}
	}
	from.trimCalls()
}

// redirectForwardedCalls recalls the calls that match and sends them in this
// cycle, because they have a new leader, gateway or connection.
func (e *Engine) redirectForwardedCalls(from *peer, matches func(*Call) bool) {
	firstIndex := len(e.unroutedCalls)
	e.recallForwardedCalls(from, matches)
	for _, call := range e.unroutedCalls[firstIndex:] {
		call.IsRedirected = true
	}
	e.hasRouteChange = true
}

func (e *Engine) expireForwardedCalls() {
	e.forwardPeers = slices.DeleteFunc(e.forwardPeers, func(to *peer) bool {
		isUnreachable := e.unreachable.Contains(to.cell.Region) || e.health.IsUnresponsive(to.id) || e.health.IsIsolated()
		e.recallForwardedCalls(to, func(call *Call) bool {
			if e.now >= call.Deadline {
				e.rotateLeader(call.Shard, to.id)
				e.recordRelay(call.Shard, false)
			}
			return e.now >= call.Deadline || isUnreachable
		})
		to.hasCalls = to.calls.Len() > 0
		return !to.hasCalls
	})
}
