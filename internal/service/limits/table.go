package limits

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Resource is something of a node that callers use up.
type Resource uint8

// The resources.
const (
	// Calls counts open RPCs, streams and long polls included. Reserving one also counts against the caller's rate.
	Calls Resource = iota
	// Streams counts open streaming RPCs.
	Streams
	// StreamBytes is what open streams can hold. It is FullMessageBytes for each, unless the stream is known to need less.
	StreamBytes
	// ArrivingBytes is FullMessageBytes for each unary RPC whose request is arriving. It
	// is apart from StreamBytes, so that open streams cannot lock unary RPCs out.
	ArrivingBytes
	// BatchBytes is the size of the requests and unread responses in batch streams.
	BatchBytes
	// BufferedBytes is the size of the large requests that are arriving, and of the unread responses of ended RPCs.
	BufferedBytes
	// DecodingBytes is the encoded size of the large requests that are being decoded. A decoded message can be fifty times as large.
	DecodingBytes
	// Queries counts the reads that run on a goroutine of their own, most of which are waiting, not computing.
	Queries
	// ItemQueries counts the queries of an item's history, each of which reads every shard. They are not Queries too.
	ItemQueries
	// WaitingReads counts watches and shared reads. The node also bounds those of all callers together.
	WaitingReads
	// LedgerExports counts open exports of the ledger.
	LedgerExports
	// StatusScans counts the running status reads that total every asset.
	StatusScans
	resourceCount
)

const (
	// FullMessageBytes is the size of the largest message.
	FullMessageBytes = grpccodec.MaxMessageSizeBytes
	// MaxReadOnlyBatchBytes is the only limit on BatchBytes.
	MaxReadOnlyBatchBytes = 128 << 20
	// DefaultPlayerRequestsPerSecond is the default of Config.PlayerRequestsPerSecond.
	DefaultPlayerRequestsPerSecond = 20

	maxQueryCount        = 1 << 16
	maxItemQueryCount    = 256
	maxLedgerExportCount = 22 // One subject gets 16.

	// roleAnonymous is that of the RPCs that need no token.
	roleAnonymous auth.Role = ""
)

// policy is what Reserve does at a limit.
type policy uint8

const (
	// refuseExcess refuses a cost that does not fit.
	refuseExcess policy = iota
	// refuseWhenFull admits any cost while the usage is below the limit.
	refuseWhenFull
	// waitInOrder waits until the cost fits, first come, first served.
	waitInOrder
	// evictOldest ends the oldest reservation, so that stalled calls cannot block a new one.
	evictOldest
)

// limit bounds one resource. The zero value is no limit.
type limit struct {
	max    int64
	policy policy
	// pool names the limit that all callers of the roles with this name share, each up to maxSharePercent if it refuses. Without it each account has its own.
	pool string
	// While the accounts of a role together have maxTotal, if that is set, each is limited to reducedMax. It is for an account's own limit that refuses.
	maxTotal, reducedMax int64
}

// roleLimits are the limits of the callers with one role.
type roleLimits struct {
	maxRequestBytes int
	// hasRate applies Config.PlayerRequestsPerSecond to Calls.
	hasRate   bool
	resources [resourceCount]limit
}

var (
	serviceDecoding = limit{max: 4 * FullMessageBytes, policy: waitInOrder, pool: "services"}
	writerLimits    = roleLimits{maxRequestBytes: FullMessageBytes, resources: [resourceCount]limit{
		Streams:       {max: 8192, policy: refuseExcess, pool: "writers"},
		DecodingBytes: serviceDecoding,
		Queries:       {max: maxQueryCount, policy: refuseExcess, pool: "writers"},
		ItemQueries:   {max: maxItemQueryCount, policy: refuseExcess, pool: "writers"},
		LedgerExports: {max: maxLedgerExportCount, policy: refuseExcess, pool: "writers"},
		StatusScans:   {max: 1, policy: waitInOrder, pool: "writers"},
	}}
)

// limitsByRole is every limit on callers. Players and read-only callers have pools of their own, so that they cannot lock game servers out.
var limitsByRole = map[auth.Role]roleLimits{
	auth.RoleOperator:   writerLimits,
	auth.RoleGameServer: writerLimits,
	auth.RoleReadOnly: {maxRequestBytes: FullMessageBytes, resources: [resourceCount]limit{
		Streams:       {max: 8192, policy: refuseExcess, pool: "readers"},
		StreamBytes:   {max: 256 * FullMessageBytes, policy: refuseExcess},
		ArrivingBytes: {max: 256 * FullMessageBytes, policy: refuseExcess},
		BatchBytes:    {max: MaxReadOnlyBatchBytes, policy: refuseWhenFull},
		BufferedBytes: {max: 128 << 20, policy: refuseWhenFull},
		DecodingBytes: {max: FullMessageBytes, policy: waitInOrder, pool: "readers"},
		Queries:       {max: maxQueryCount, policy: refuseExcess, pool: "readers"},
		ItemQueries:   {max: maxItemQueryCount, policy: refuseExcess, pool: "readers"},
		LedgerExports: {max: maxLedgerExportCount, policy: refuseExcess, pool: "readers"},
		StatusScans:   {max: 1, policy: waitInOrder, pool: "readers"},
		WaitingReads:  {max: 1 << 16, policy: refuseExcess, pool: "readers"},
	}},
	// The size is far above any request that a player may make, and needs no limit on DecodingBytes.
	auth.RolePlayer: {maxRequestBytes: 64 << 10, hasRate: true, resources: [resourceCount]limit{
		Calls:         {max: 16, policy: refuseExcess},
		Streams:       {max: 8192, policy: refuseExcess, pool: "players"},
		BufferedBytes: {max: 4 << 20, policy: refuseWhenFull, maxTotal: 256 << 20, reducedMax: 64 << 10},
		Queries:       {max: maxQueryCount, policy: refuseExcess, pool: "players"},
		WaitingReads:  {max: 1 << 17, policy: refuseExcess, pool: "players"},
	}},
	// gRPC buffers a whole message for each of these calls before its size can be checked.
	roleAnonymous: {maxRequestBytes: 4 << 10, resources: [resourceCount]limit{
		Calls:   {max: 32, policy: evictOldest, pool: "anonymous"},
		Queries: {max: maxQueryCount, policy: refuseExcess},
	}},
}

var countedNames = map[Resource]string{
	Streams: "open streams", Queries: "running queries", ItemQueries: "item queries", WaitingReads: "watches and shared reads", LedgerExports: "ledger exports",
}

// newShareRefusal returns the error for an account that has its whole share of resource.
func (a *Account) newShareRefusal(resource Resource) *protocol.Error {
	return protocol.NewErrorf(command.CodeOverloaded, "subject=%q has reached its share of the node's %d %s for role=%s, which is %d%% of what other subjects leave free",
		a.subject, a.role.resources[resource].max, countedNames[resource], a.roleName, maxSharePercent)
}

// newRefusal returns the error for an account that is at its limit of resource.
func (a *Account) newRefusal(resource Resource) *protocol.Error {
	maxAmount := a.role.resources[resource].max
	if total := a.role.totals[resource]; total != nil && total.isFull() {
		maxAmount = a.role.resources[resource].reducedMax
	}
	var reached string
	switch resource {
	case Calls:
		return protocol.NewErrorf(command.CodeRateLimited, "player=%q has reached the limit of %d concurrent requests", a.subject, maxAmount)
	case Streams:
		return protocol.NewErrorf(command.CodeOverloaded, "the node has reached its limit of open streams for role=%s", a.roleName)
	case Queries, ItemQueries, WaitingReads, LedgerExports:
		return protocol.NewErrorf(command.CodeOverloaded, "the node has reached its limit of %d %s for role=%s", maxAmount, countedNames[resource], a.roleName)
	case StreamBytes:
		reached = fmt.Sprint(maxAmount/FullMessageBytes, " open streams")
	case ArrivingBytes:
		reached = fmt.Sprint(maxAmount/FullMessageBytes, " incomplete requests")
	default:
		reached = fmt.Sprint(maxAmount, " bytes of incomplete requests and unread responses")
	}
	return protocol.NewErrorf(command.CodeOverloaded, "subject=%q has reached the limit of %s for role=%s", a.subject, reached, a.roleName)
}
