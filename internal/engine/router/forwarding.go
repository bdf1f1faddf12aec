package router

import (
	"encoding/binary"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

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

func (r *Router) forwardCall(call *rpc.Call, to *link) {
	r.statistics.forwardedCount++
	wait := max(0, call.SubmittedAt+call.Wait-r.node.Now)
	call.Deadline = r.node.Now + wait + rpc.ForwardingTimeout
	id := to.firstCallID + uint64(to.calls.Len())
	call.ForwardID, call.ForwardedTo = id, to.ID
	call.EnterStage(rpc.StageForward, r.node.Now)
	to.calls.PushBack(call)
	r.awaitAnswer(to)
	if !to.isOpen {
		to.isOpen = true
		r.openLinks = append(r.openLinks, to)
	}
	buffer := binary.LittleEndian.AppendUint64(r.peers.BeginRecord(to.Peer, peer.RecordCall), id)
	buffer = binary.AppendUvarint(append(buffer, call.HopCount+1), uint64(call.Shard))
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, uint64(wait.Milliseconds())), call.Command != nil)
	if call.Command != nil {
		to.Live = wire.AppendBytes(buffer, call.Command)
	} else {
		to.Live = appendMessage(buffer, call.Query)
	}
}

func (r *Router) receiveCall(from *peer.Peer, decoder *wire.Decoder) {
	call := &rpc.Call{Tag: decoder.ReadUint64(), ReceivedAt: r.node.Now}
	call.Origin, call.HopCount, call.Shard = from.ID, decoder.ReadUint8(), r.node.ReadShard(decoder)
	call.Wait = time.Duration(decoder.ReadUvarint()) * time.Millisecond
	if isWrite, payload := decoder.ReadBool(), decoder.ReadBytes(); isWrite {
		if call.Command = payload; len(payload) == 0 {
			decoder.Fail()
		}
	} else if call.Query, call.EncodedResponse = new(sunreachv1.ReadRequest), []byte{}; call.Query.UnmarshalVT(payload) != nil {
		decoder.Fail()
	}
	switch {
	case decoder.Err() != nil:
	case r.peers.HasLaterLayout(from):
		// The shard would take a region that the sender has validated for an invalid one.
		call.SetFailure(command.CodeUnavailable)
		r.sendResult(call)
	default:
		r.startCall(call)
	}
}

func (r *Router) sendResult(call *rpc.Call) {
	to := r.peers.Find(call.Origin)
	if to == nil {
		return
	}
	if call.Leader == 0 && r.getRoute(call.Shard).sequencer != nil {
		call.Leader = r.node.ID // The leader's own refusal is no reason for another route.
	}
	buffer := binary.LittleEndian.AppendUint64(r.peers.BeginRecord(to, peer.RecordResult), call.Tag)
	buffer = r.appendResultFlags(binary.AppendUvarint(buffer, uint64(call.Leader)), call)
	if to.Live = wire.AppendBool(call.Result.Append(buffer), call.HasResponse()); call.Response != nil {
		to.Live = appendMessage(to.Live, call.Response)
	} else if call.HasResponse() {
		to.Live = wire.AppendBytes(to.Live, call.EncodedResponse)
	}
}

// receiveResult takes a nil from for a peer that an earlier record of the frame has removed from the topology.
func (r *Router) receiveResult(from *link, decoder *wire.Decoder) {
	id, leader := decoder.ReadUint64(), topology.NodeID(decoder.ReadUvarint())
	hasWaited, cost := readResultFlags(decoder)
	var result command.Result
	result.Decode(decoder)
	var encoded []byte
	hasResponse := decoder.ReadBool()
	if hasResponse {
		encoded = decoder.ReadBytes()
	}
	if decoder.Err() != nil || from == nil {
		return
	}
	call := from.takeCall(id)
	if call == nil {
		return
	}
	if leader != 0 {
		r.endOutage(call.Shard)
	}
	if from.confirmRoute(); isProbe(call) {
		r.receiveProbeResult(call.Shard, from, leader)
		return
	}
	if r.peers.HasLaterLayout(from.Peer) {
		// A call completes only once this node has every region of the shard that has answered. So a result never names
		// a region that the node lacks, and a read of all shards has missed one only if the layout has grown meanwhile.
		call.MayHaveEffect, call.IsRedirected = call.Command != nil, true
		r.DeferCall(call)
		return
	}
	call.Result, call.Leader, call.HasWaited = result, leader, hasWaited
	if call.Charge.RaiseUsed(cost); hasResponse {
		call.Charge.RaiseUsed(uint32(1 + len(encoded)/rpc.ResponseBytesPerCostUnit))
	}
	if call.SetResponse(nil); hasResponse && setEncodedResponse(call, encoded) != nil {
		decoder.Fail()
		call.SetFailure(command.CodeUnavailable)
	}
	r.recordRelay(call.Shard, result.Code != command.CodeUnavailable && result.Code != command.CodeUnknown)
	if r.links[leader] != nil && r.getRoute(call.Shard).sequencer == nil {
		r.setLeaderHint(call.Shard, leader)
	} else if leader == 0 && isRoutingFailure(result.Code) {
		r.abandonNextHop(call.Shard, from.ID, call.HopCount)
	}
	r.CompleteCall(call)
}

var errorField = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("error")

// setEncodedResponse decodes a ReadResponse unless it is a success that call's submitter only marshals.
func setEncodedResponse(call *rpc.Call, encoded []byte) error {
	if _, failure, _ := grpccodec.CutField(encoded, errorField); failure == nil && call.EncodedResponse != nil && len(encoded) > 0 {
		call.EncodedResponse = append(call.EncodedResponse, encoded...)
		return nil
	}
	response := new(sunreachv1.ReadResponse)
	if err := response.UnmarshalVT(encoded); err != nil {
		return err
	}
	call.Response = response
	return nil
}

// takeCall returns nil if the call with id has been answered or recalled.
func (l *link) takeCall(id uint64) (call *rpc.Call) {
	if index := id - l.firstCallID; index < uint64(l.calls.Len()) {
		slot := l.calls.At(int(index))
		call, *slot = *slot, nil
		l.trimCalls()
	}
	return call
}

// trimCalls drops the answered calls at the front of the link's window.
func (l *link) trimCalls() {
	for l.calls.Len() > 0 && *l.calls.At(0) == nil {
		l.calls.PopFront()
		l.firstCallID++
	}
}

func matchAnyCall(*rpc.Call) bool { return true }

// recallForwardedCalls stops waiting for the peer's answer to the calls that
// match, and routes them again. The peer may still execute its copies.
func (r *Router) recallForwardedCalls(from *link, matches func(*rpc.Call) bool) {
	for index := range from.calls.Len() {
		if slot := from.calls.At(index); *slot != nil && matches(*slot) {
			if call := *slot; !isProbe(call) {
				call.MayHaveEffect = call.Command != nil
				r.DeferCall(call)
			}
			*slot = nil
		}
	}
	from.trimCalls()
}

// redirectForwardedCalls recalls the calls that match and sends them in this
// cycle, because they have a new leader, gateway or connection.
func (r *Router) redirectForwardedCalls(from *link, matches func(*rpc.Call) bool) {
	firstIndex := len(r.unroutedCalls)
	r.recallForwardedCalls(from, matches)
	for _, call := range r.unroutedCalls[firstIndex:] {
		call.IsRedirected = true
	}
	r.ScheduleRetry()
}

func (r *Router) expireForwardedCalls() {
	var expiredCalls []*rpc.Call
	r.openLinks = slices.DeleteFunc(r.openLinks, func(to *link) bool {
		isUnreachable := r.node.Unreachable.Contains(to.Cell.Region) || r.health.IsUnresponsive(to.ID) || r.health.IsIsolated()
		r.recallForwardedCalls(to, func(call *rpc.Call) bool {
			if r.node.Now >= call.Deadline && !isProbe(call) {
				expiredCalls = append(expiredCalls, call)
			}
			return r.node.Now >= call.Deadline || isUnreachable
		})
		to.isOpen = to.calls.Len() > 0
		return !to.isOpen
	})
	// This may send probes, which changes openLinks.
	for _, call := range expiredCalls {
		r.abandonNextHop(call.Shard, call.ForwardedTo, call.HopCount)
		r.recordRelay(call.Shard, false)
	}
}

// AppendAwaitedPeers appends the nodes of this region that have yet to answer a forwarded call.
func (r *Router) AppendAwaitedPeers(peers []topology.NodeID) []topology.NodeID {
	for _, to := range r.openLinks {
		if to.calls.Len() > 0 && to.Cell.Region == r.node.Region {
			peers = append(peers, to.ID)
		}
	}
	return peers
}
