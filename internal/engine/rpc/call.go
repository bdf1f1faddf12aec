// Package rpc defines the call that passes from a service through the router to a
// shard's sequencer and worker, and back.
package rpc

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// ForwardingTimeout is how long, beyond Call.Wait, a node waits for the result
// of a forwarded call. It exceeds the peer's routing timeout plus a round trip.
const ForwardingTimeout = 2 * time.Second

// Call is one attempt at a write or a read. The Engine owns it from Submit
// until it passes it to Receiver, which happens exactly once.
type Call struct {
	Shard topology.ShardID
	// Command is the encoded write. It is nil for a read.
	Command []byte
	// Header is that of Command, or zero until the router decodes it. A submitter that
	// uses SetCommand spares the event loop that. One that reuses a Call must use it, or zero the Call.
	Header command.Header
	Query  *sunreachv1.ReadRequest
	// IdempotencyKey is the text of a submitted write's key, for package keyprobe. It is not forwarded.
	IdempotencyKey []byte
	// EncodedQuery is for the caller's use, as the memory of Query's strings.
	EncodedQuery []byte
	// Wait is how long a pending write waits for its final result.
	Wait     time.Duration
	Receiver Receiver
	// Tag and ReservedSizeBytes are for the caller's use.
	Tag               uint64
	ReservedSizeBytes int
	// PoolClass and IsQueryRetained are for a caller that reuses the call: what memory it has, and that Query must not be reused.
	PoolClass       uint8
	IsQueryRetained bool
	// MessageNumber is for the caller's use.
	MessageNumber uint8
	// MintsNoItem, if the submitter sets it, spares the sequencer the decoding of Command. It is not forwarded.
	MintsNoItem bool
	Charge      Charge
	// ReceivedAt is the monotonic time at which the request reached this node. Only tracing reads it.
	ReceivedAt time.Duration

	// Result is the result of a write, or the reason that a read has no response.
	Result   command.Result
	Response *sunreachv1.ReadResponse
	// EncodedResponse is an empty buffer, and not nil, in the call of a submitter that only marshals a read's response.
	// The Engine may then append a successful response to it and leave Response nil, and Response may have encoded rows.
	EncodedResponse []byte
	// Leader is the node that executed the call, or zero.
	Leader topology.NodeID

	Attempt
}

// ProbedCommand is an element of Attempt.ProbeStack.
type ProbedCommand struct {
	Command []byte
	// OverridesRejection says that the command has a result that takes precedence over a rejection under an earlier ID.
	OverridesRejection bool
}

// Attempt is the Engine's state for one submission of a Call.
type Attempt struct {
	// KeyLookupResult is what the store has for the key, if the state needed that.
	KeyLookupResult []byte
	// ProbeStack is nil, or has the commands that probes of package keyprobe have replaced, the client's first.
	ProbeStack  []ProbedCommand
	SubmittedAt time.Duration
	// MovedResult is nil, or the player_moved of an abandon_key that package keyprobe has sent on to a later ID.
	MovedResult *command.Result
	// ResumedAt is zero, or when the last step of package keyprobe has ended. The routing timeout starts again then.
	ResumedAt time.Duration
	// Deadline ends the wait for a forwarded call's result.
	Deadline time.Duration
	// ForwardID and ForwardedTo describe the last forwarding from this node, if any.
	ForwardID   uint64
	ForwardedTo topology.NodeID
	// Origin is the node that forwarded the call here, with Tag as its ID. It is
	// zero for a submitted call, and this node for one that the Engine has started.
	Origin   topology.NodeID
	HopCount uint8
	// MayHaveEffect is set once a copy of the write was proposed or forwarded
	// with no answer. From then on a transient failure is reported as unknown.
	MayHaveEffect bool
	HasWaited     bool
	HasHotKey     bool
	// IsRedirected is set once the call was recalled for a route that is known to be new.
	IsRedirected bool
	// IsTargetAbsent is set once a queries.TargetLookup has found that the target does not exist.
	IsTargetAbsent bool
	// HasAwaitedTarget is set once the call was repeated because its target may have reached its shard during such a lookup.
	HasAwaitedTarget bool
	// HasCurrentPlayer is set once package keyprobe has followed the moves of the player that the answer names.
	HasCurrentPlayer bool
	// HasStages is set by EndStages.
	HasStages  bool
	stage      Stage
	stageTimes stageTimes
}

// SetCommand replaces Command and its Header.
func (c *Call) SetCommand(encoded []byte) { c.Command, c.Header = encoded, command.Peek(encoded) }

// HasResponse reports whether a read has a Response or an EncodedResponse.
func (c *Call) HasResponse() bool { return c.Response != nil || len(c.EncodedResponse) > 0 }

// GetResponseSize returns the size of the encoding of a read's response, or zero.
func (c *Call) GetResponseSize() int { return len(c.EncodedResponse) + c.Response.SizeVT() }

// SetResponse replaces a read's response.
func (c *Call) SetResponse(response *sunreachv1.ReadResponse) {
	c.Response, c.EncodedResponse = response, c.EncodedResponse[:0]
}

// SetFailure sets the Result of a call that has no answer from its shard.
func (c *Call) SetFailure(code command.Code) {
	c.Result, c.EncodedResponse = command.Result{Code: code, Region: c.Shard.Region()}, c.EncodedResponse[:0]
}

// Receiver takes completed calls. Its dynamic type must be comparable.
type Receiver interface {
	// Complete runs on the event loop and must not block. calls is valid only during
	// the call; its elements are the Receiver's. A caller of Submit gets at most one
	// call per cycle.
	Complete(calls []*Call)
}

// Truncate empties list for reuse, without keeping its elements reachable.
func Truncate[T any](list []T) []T {
	clear(list)
	return list[:0]
}
