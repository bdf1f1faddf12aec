package tracing

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// The stages outside the Engine.
const (
	stageEventLoop = "event_loop"
	stageResponse  = "response"
	stageHandler   = "handler"
)

type stage struct {
	name     string
	duration time.Duration
}

// record is what one node has seen of one request. It shares no memory with the call, and has no text that the caller chose.
type record struct {
	operation string
	// code is zero for a request from another shard, whose result is in a message.
	code      command.Code
	isLogged  bool
	startedAt time.Time
	duration  time.Duration
	// stages follow each other without gaps. None is empty.
	stages     []stage
	attributes []attribute.KeyValue

	// parent is the caller's span, the forward stage of the node that sent the call here, or invalid.
	parent trace.SpanContext
	// derivedTraceID is the same on both sides of a forwarding, although no frame contains it.
	derivedTraceID trace.TraceID
	// forwardSpanID is the ID that the call had in its last forwarding from this node, or zero.
	forwardSpanID trace.SpanID
}

func newRecord(layout topology.Layout, source Source, call *rpc.Call, now time.Duration, isLogged bool) *record {
	r := &record{
		operation: getOperation(call), code: getCode(call), isLogged: isLogged, duration: now - call.ReceivedAt, stages: listStages(call, now),
		parent: source.Parent, derivedTraceID: deriveTraceID(call), forwardSpanID: newSpanID(call.ForwardID),
	}
	r.startedAt = time.Now().Add(-r.duration)
	r.addText("caller", source.Caller)
	r.addText("operation", r.operation)
	r.addSubject(layout, call)
	if r.addText("source_shard", source.shard); r.code != 0 {
		r.addText("outcome", strings.ToLower(strings.TrimPrefix(sunreachv1.Outcome(r.code.Outcome()).String(), "OUTCOME_")))
		r.addText("code", r.code.String())
	}
	if len(r.stages) > 0 {
		r.addText("slowest_stage", slices.MaxFunc(r.stages, func(left, right stage) int { return cmp.Compare(left.duration, right.duration) }).name)
	}
	r.addNode("leader", call.Leader)
	if r.addNode("forwarded_from", call.Origin); call.Origin != 0 {
		r.parent = newRemoteSpan(r.derivedTraceID, newSpanID(call.Tag))
		r.addText("received_forward_id", r.parent.SpanID().String())
	}
	if r.addNode("forwarded_to", call.ForwardedTo); call.ForwardedTo != 0 {
		r.addText("forward_id", r.forwardSpanID.String())
	}
	return r
}

func (r *record) getTraceID() trace.TraceID { return cmp.Or(r.parent.TraceID(), r.derivedTraceID) }

func (r *record) addText(key, value string) {
	if value != "" {
		r.attributes = append(r.attributes, attribute.String(key, value))
	}
}

func (r *record) addNode(key string, id topology.NodeID) {
	if id != 0 {
		r.attributes = append(r.attributes, attribute.Int64(key, int64(id)))
	}
}

// addSubject adds what call is about, as far as it is valid.
func (r *record) addSubject(layout topology.Layout, call *rpc.Call) {
	targetID := call.Header.Target
	if call.Query != nil {
		key := routing.GetReadKey(call.Query)
		if player, err := layout.ParsePlayer(key.Player); err == nil {
			r.addText("player", layout.FormatPlayer(player))
		}
		targetID = key.ObjectID
	} else if call.Header.Operation != 0 && int(call.Header.Player.Region) < len(layout) {
		r.addText("player", layout.FormatPlayer(call.Header.Player))
		r.addText("key_id", r.derivedTraceID.String())
	}
	if call.HasStages && layout.HasShard(call.Shard) {
		r.addText("shard", layout.FormatShard(call.Shard))
	}
	if targetID != 0 {
		r.addText("target_id", strconv.FormatUint(targetID, 10))
	}
	if owner, exists := layout.GetShardMap().FindObjectShard(targetID); targetID != 0 && exists {
		r.addText("target_shard", layout.FormatShard(owner))
	}
}

func getOperation(call *rpc.Call) string {
	if call.Query == nil && call.Header.Operation != 0 {
		return call.Header.Operation.String()
	}
	if call.Query.GetQuery() == nil {
		return "invalid"
	}
	message := call.Query.ProtoReflect()
	return string(message.WhichOneof(message.Descriptor().Oneofs().ByName("query")).Name())
}

func getCode(call *rpc.Call) command.Code {
	switch failure := call.Response.GetError(); {
	case failure != nil:
		return protocol.FindCode(failure.GetCode())
	case call.HasResponse():
		return command.CodeOK
	}
	return call.Result.Code
}

// getRequestedWait returns how long query may wait for a change, which is zero unless it is a long poll.
func getRequestedWait(query *sunreachv1.ReadRequest) time.Duration {
	if watch := cmp.Or(query.GetWatchListing(), query.GetWatchDrop()); watch != nil {
		return protocol.GetWatchWait(watch)
	}
	return 0
}

func listStages(call *rpc.Call, now time.Duration) (stages []stage) {
	remaining := now - call.ReceivedAt
	addStage := func(name string, duration time.Duration) {
		// Other goroutines extrapolate the Engine's time, so a difference can be slightly off.
		if duration = min(duration, remaining); duration >= time.Microsecond {
			stages, remaining = append(stages, stage{name, duration}), remaining-duration
		}
	}
	if !call.HasStages {
		addStage(stageHandler, remaining)
		return stages
	}
	addStage(stageEventLoop, call.SubmittedAt-call.ReceivedAt)
	for current := range rpc.StageCount {
		addStage(current.String(), call.GetStageDuration(current))
	}
	addStage(stageResponse, remaining)
	return stages
}

// deriveTraceID returns a write's key ID. For a read it uses the ID of a forwarding, which starts at a random value.
func deriveTraceID(call *rpc.Call) trace.TraceID {
	switch {
	case call.Header.Operation != 0:
		return newTraceID(call.Header.Key.High, call.Header.Key.Low)
	case call.Origin != 0:
		return newTraceID(call.Tag, call.Tag)
	case call.ForwardedTo != 0:
		return newTraceID(call.ForwardID, call.ForwardID)
	}
	return newTraceID(rand.Uint64(), rand.Uint64())
}

func newTraceID(high, low uint64) (id trace.TraceID) {
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], low)
	return id
}

func newSpanID(value uint64) (id trace.SpanID) {
	binary.BigEndian.PutUint64(id[:], value)
	return id
}

func newRemoteSpan(traceID trace.TraceID, spanID trace.SpanID) trace.SpanContext {
	return trace.NewSpanContext(trace.SpanContextConfig{TraceID: traceID, SpanID: spanID, Remote: true})
}
