package client

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// maxCallCount bounds the outstanding calls of one Client, apart from its backlog.
	maxCallCount = 1 << 20
	// maxRequestSizeBytes leaves room for the rest of a batch.
	maxRequestSizeBytes = grpccodec.MaxMessageSizeBytes - 2*batchSizeBytes
	// defaultServerWait is the server's default for WriteRequest.wait_ms.
	defaultServerWait = 2 * time.Second
	// attemptTimeoutMargin is the default time that an attempt may take in
	// addition to the server's wait.
	attemptTimeoutMargin = time.Second

	idempotencyKeyField protowire.Number = 2
)

// Call is one request over all of its attempts. The caller owns it, except
// from Submit until Done is called, and may reuse it to avoid allocations.
type Call struct {
	// Write or Read is the request. Submit encodes it before returning, and the client neither
	// modifies it nor reads it later. A write with wait_ms=0 completes as soon as it is pending.
	Write *sunreachv1.WriteRequest
	Read  *sunreachv1.ReadRequest
	// Session, if set, supplies and collects the consistency token.
	Session *Session
	// Timeout and AttemptTimeout, if positive, override those of Options. A
	// watch's wait_ms is added to Timeout.
	Timeout        time.Duration
	AttemptTimeout time.Duration
	// MaxAttemptCount, if positive, limits the attempts.
	MaxAttemptCount int
	// Node, if not zero, is the ID of the node, of any region, that receives the
	// first attempt if it accepts connections.
	Node uint32
	// KeepsResultEncoded leaves the result of a read out of ReadResponse, which then
	// has only the error and the consistency token. It is for a caller that stores or
	// forwards EncodedReadResponse: a page of listings takes 100 allocations to decode.
	KeepsResultEncoded bool
	// DiscardsResult is KeepsResultEncoded without EncodedReadResponse and the consistency token,
	// which only Session gets. The next Submit reuses ReadResponse. It is for probes and load tests.
	DiscardsResult bool
	// Done is called exactly once, on any goroutine, possibly before Submit
	// returns. It must not block. It may call Submit.
	Done func(*Call)

	// Key is the idempotency key of a write: the request's, or a generated one.
	Key string
	// WriteResponse is the result of a write. Its outcome is OUTCOME_UNKNOWN or
	// OUTCOME_PENDING if any attempt's was and none had a final result. Its error
	// then has the code "unknown", or is nil for OUTCOME_PENDING.
	WriteResponse sunreachv1.WriteResponse
	// ReadResponse is the result of a read. It is never nil, and is not reused.
	ReadResponse *sunreachv1.ReadResponse
	// EncodedReadResponse is the whole response if KeepsResultEncoded is set. The
	// next Submit reuses its memory.
	EncodedReadResponse []byte
	// AttemptCount is the number of times that the request was sent.
	AttemptCount int
	// FirstNode is the ID of the node that received the first attempt.
	FirstNode uint32

	// envelope is the ReadResponse of DiscardsResult.
	envelope *sunreachv1.ReadResponse

	encoded     []byte
	isCancelled atomic.Bool
	// timeoutIncludesWatch is true if a watch's wait_ms does not extend Timeout.
	timeoutIncludesWatch bool
	callState
}

// callState is the private state that Submit resets.
type callState struct {
	kind            grpccodec.Kind
	lane            lane
	class           callClass
	shard           topology.ShardID
	hasShard        bool
	waitsForPending bool
	// minVersion is the cluster version that the fields of the request need.
	minVersion format.Version
	// uncertainOutcome is OUTCOME_UNKNOWN or OUTCOME_PENDING once an attempt may
	// have taken effect. A later refusal or error does not replace it.
	uncertainOutcome sunreachv1.Outcome
	// Times are on the client's monotonic clock.
	submittedAt    time.Duration
	deadline       time.Duration
	attemptStart   time.Duration
	attemptTimeout time.Duration
	// avoidedNode could not answer the previous attempt.
	avoidedNode *node
	// untrustedToken is the request's own token in a shared session. It may be
	// forged, and the node echoes it, so its elements must not enter the session.
	untrustedToken *token.Token
	isLeaderboard  bool
	// These keep what later attempts need of the request, which its owner may modify once Submit has returned.
	// search is nil for any other read, and has only the assets that select its partition.
	search                     *sunreachv1.SearchListingsRequest
	isGetDrop, hasGeneratedKey bool
	// assetNameCache is set for a get_player whose stacks the client unpacks, and assetNames if its request has their checksum.
	assetNameCache *assetNameCache
	assetNames     *assetNames
	// hedge is set once an attempt has been superseded.
	hedge *hedge
	// holdsRetryToken is true if the attempt retries a refusal from the retry budget.
	holdsRetryToken bool
	// isDelayed is true once the call has been in the backlog, or has waited to retry after overloaded.
	isDelayed, isBulk, hasDefaultTimeout bool
	// isUnavailable is true if the latest refusal was not for lack of capacity.
	isUnavailable, setsBulk bool
	// epoch is set if the class's jobDetector counts the call.
	epoch *submissionEpoch
	// counter, if set, has counted the call in counterEpoch.
	counter      *recentCallCounter
	counterEpoch uint32
	watch        watchState
}

// Attempt describes one finished attempt of a call.
type Attempt struct {
	// Number starts at 1.
	Number int
	// Node is the ID of the node that the attempt was sent to.
	Node    uint32
	Outcome sunreachv1.Outcome
	// Code is the error code, if any.
	Code     string
	Duration time.Duration
}

// Submit starts call. It never blocks.
func (c *Client) Submit(call *Call) {
	now, table := c.getTime(), c.routes.Load()
	call.callState = callState{submittedAt: now, deadline: now + limitTimeout(cmp.Or(call.Timeout, c.options.Timeout))}
	call.setsBulk = call.Write.GetBulk() || call.Read.GetBulk()
	call.hasDefaultTimeout = call.Timeout == 0 && c.options.hasDefaultTimeout
	call.AttemptCount, call.FirstNode, call.Key, call.ReadResponse = 0, 0, "", nil
	var key routing.Key
	var serverWait time.Duration
	if call.Write != nil {
		key, serverWait = routing.NewPlayerKey(call.Write.GetPlayer()), call.encodeWrite(c)
	} else {
		key, call.class = routing.GetReadKey(call.Read), classifyRead(call.Read)
		call.encodeRead()
		call.requestPackedStacks(&c.assetNameCache)
		call.appendSessionToken()
		call.recordWatch()
		if serverWait = getWatchWait(call.Read); !call.timeoutIncludesWatch {
			call.deadline += serverWait
		}
	}
	call.shard, call.hasShard = key.FindShard(table.layout)
	switch {
	case call.Write != nil:
		call.lane = laneWrite
	case call.hasShard:
		call.lane = laneShardRead
	default:
		call.lane = laneDerivedRead
	}
	call.attemptTimeout = limitTimeout(cmp.Or(call.AttemptTimeout, c.options.AttemptTimeout, serverWait+attemptTimeoutMargin))

	switch callCount := c.callCount.Add(1); {
	case callCount > maxCallCount:
		call.setFailure(sunreachv1.Outcome_OUTCOME_REFUSED, codeOverloaded,
			fmt.Sprintf("the client has reached its limit of %d outstanding calls", maxCallCount))
	case len(call.encoded) > maxRequestSizeBytes:
		call.setFailure(sunreachv1.Outcome_OUTCOME_ERROR, codeInvalidArgument,
			fmt.Sprintf("request size %d exceeds the limit of %d bytes", len(call.encoded), maxRequestSizeBytes))
	case c.classes[call.class].backlog.admitCall(call, now):
		c.startAttempt(call, now)
		return
	default:
		c.addToBacklog(call)
		return
	}
	c.completeCall(call)
}

// encodeWrite encodes the write and returns how long the server may wait for it.
func (call *Call) encodeWrite(c *Client) time.Duration {
	call.kind, call.minVersion = grpccodec.KindWrite, apiversion.GetMinVersion(call.Write)
	call.encoded = grpccodec.AppendMessage(call.encoded[:0], call.Write)
	if call.Key = call.Write.GetIdempotencyKey(); call.Key == "" && call.Write.GetAbandonKey() == nil {
		// A key stored in the request would deduplicate the caller's next use of it.
		call.Key, call.hasGeneratedKey = c.generateKey(), true
		call.encoded = protowire.AppendTag(call.encoded, idempotencyKeyField, protowire.BytesType)
		call.encoded = protowire.AppendString(call.encoded, call.Key)
	}
	serverWait := defaultServerWait
	if call.Write.WaitMs != nil {
		serverWait = time.Duration(call.Write.GetWaitMs()) * time.Millisecond
	}
	call.waitsForPending = serverWait > 0
	return serverWait
}

func (call *Call) encodeRead() {
	call.kind, call.minVersion = grpccodec.KindRead, apiversion.GetMinReadVersion(call.Read)
	call.encoded = grpccodec.AppendMessage(call.encoded[:0], call.Read)
	call.search, call.isGetDrop = copyPartitionAssets(call.Read.GetSearchListings()), call.Read.GetGetDrop() != nil
}

// decodeResponse stores the encoded response of an attempt.
func (call *Call) decodeResponse(data []byte) {
	var err error
	var consistencyToken string
	if call.kind == grpccodec.KindWrite {
		call.WriteResponse = sunreachv1.WriteResponse{}
		err = call.WriteResponse.UnmarshalVT(data)
		consistencyToken = call.WriteResponse.GetConsistencyToken()
	} else if consistencyToken, err = call.decodeReadResponse(data); call.isLeaderboard {
		consistencyToken = findLeaderboardToken(data)
	}
	if err == nil && consistencyToken != "" && call.Session != nil {
		err = call.Session.observeToken(consistencyToken, call.untrustedToken, call.isLeaderboard)
	}
	if err != nil {
		call.setFailure(sunreachv1.Outcome_OUTCOME_UNKNOWN, codeUnknown, "decode response: "+err.Error())
	}
}

// setFailure stores a response that did not come from a server.
func (call *Call) setFailure(outcome sunreachv1.Outcome, code, message string) {
	detail := &sunreachv1.Error{Code: code, Message: message}
	if outcome == sunreachv1.Outcome_OUTCOME_REFUSED {
		detail.RetryAfterMs = uint32(minRetryDelay.Milliseconds())
	}
	call.setError(outcome, detail)
}

func (call *Call) setError(outcome sunreachv1.Outcome, detail *sunreachv1.Error) {
	if call.kind == grpccodec.KindWrite {
		call.WriteResponse = sunreachv1.WriteResponse{Outcome: outcome, Error: detail}
	} else {
		call.ReadResponse = &sunreachv1.ReadResponse{Error: detail}
		if call.KeepsResultEncoded {
			call.EncodedReadResponse = grpccodec.AppendMessage(call.EncodedReadResponse[:0], call.ReadResponse)
		}
	}
}

// recordOutcome updates uncertainOutcome from the stored response.
func (call *Call) recordOutcome() {
	switch outcome, _ := call.getOutcome(); outcome {
	case sunreachv1.Outcome_OUTCOME_OK, sunreachv1.Outcome_OUTCOME_REJECTED:
		call.uncertainOutcome = sunreachv1.Outcome_OUTCOME_UNSPECIFIED
	case sunreachv1.Outcome_OUTCOME_ERROR, sunreachv1.Outcome_OUTCOME_REFUSED:
	case sunreachv1.Outcome_OUTCOME_PENDING:
		call.uncertainOutcome = outcome
	default:
		call.uncertainOutcome = cmp.Or(call.uncertainOutcome, sunreachv1.Outcome_OUTCOME_UNKNOWN)
	}
}

// restoreUncertainOutcome replaces the response to a write's last attempt, whose
// code may deny any effect, if an earlier attempt may have taken effect.
func (call *Call) restoreUncertainOutcome() {
	outcome, detail := call.getOutcome()
	if call.kind != grpccodec.KindWrite || call.uncertainOutcome == sunreachv1.Outcome_OUTCOME_UNSPECIFIED || call.uncertainOutcome == outcome {
		return
	}
	call.WriteResponse = sunreachv1.WriteResponse{Outcome: call.uncertainOutcome}
	if call.uncertainOutcome == sunreachv1.Outcome_OUTCOME_UNKNOWN {
		call.WriteResponse.Error = &sunreachv1.Error{
			Code: codeUnknown, RetryAfterMs: detail.GetRetryAfterMs(),
			Message: fmt.Sprintf("an earlier attempt may take effect; the last one got %s: %s", detail.GetCode(), detail.GetMessage()),
		}
	}
}

func (call *Call) hasAttemptsLeft() bool {
	return call.MaxAttemptCount <= 0 || call.AttemptCount < call.MaxAttemptCount
}

func (call *Call) getOutcome() (sunreachv1.Outcome, *sunreachv1.Error) {
	if call.kind == grpccodec.KindWrite {
		return call.WriteResponse.GetOutcome(), call.WriteResponse.GetError()
	}
	return getReadOutcome(call.ReadResponse.GetError()), call.ReadResponse.GetError()
}
