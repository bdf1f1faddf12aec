package scheduler

import (
	"math"
	"time"
)

// Class is a kind of request. A Flow has one queue for each.
type Class uint8

// The classes.
const (
	// ClassExempt is not scheduled: a request that has failed, or one that waits for a shared answer, whose read is a ClassRefresh.
	ClassExempt Class = iota
	ClassWrite
	// ClassRead is answered from memory.
	ClassRead
	// ClassSearch is a search that is no scan. Searches can use any amount of CPU time, so they have a pool of their own.
	ClassSearch
	// ClassHot is a write or such a read with a hot key.
	ClassHot
	// ClassDrop is a purchase in a drop or an entry to a draw. A drop's peak is short, so these wait instead of being refused.
	ClassDrop
	// ClassScan reads pages from the disk, or is a search that may compute for a millisecond.
	ClassScan
	// ClassOperator is an operator's action. It is refused only as bulk work.
	ClassOperator
	// ClassExport is a message of an export. It is bulk work that is never refused.
	ClassExport
	// ClassRefresh is a SharedRead whose result answers a request. It is never refused, and neither are the next three.
	ClassRefresh
	// ClassPoll is the SharedRead that a watch repeats until its object changes.
	ClassPoll
	// ClassRemoteRefresh and ClassRemotePoll are those two for a watch of another region's listing. They mostly wait for the WAN.
	ClassRemoteRefresh
	ClassRemotePoll
	// ClassBackfill is a read of the past for one event stream. It is bulk work, which the stream repeats after a refusal.
	ClassBackfill
	// Each kind of read has a bulk queue of its own, so that the retry of a cheap request waits behind no costly ones.
	classBulk
	classBulkRead
	classBulkSearch
	classBulkScan
	classCount
)

const (
	// maxLiveWait is the wait after which a request is late. Late requests continue as bulk work if their
	// queue holds minBacklogRatio times its pool's limit, which a caller's ordinary traffic on a saturated node does not.
	maxLiveWait     = 100 * time.Millisecond
	minBacklogRatio = 2
	// A queue that holds maxBacklogRatio times that limit becomes bulk work at once, because most of it would be late.
	maxBacklogRatio = 8
	// searchGracePeriod lets a node with half of its capacity free drain the searches of a pause of as long.
	searchGracePeriod = 300 * time.Millisecond
	// maxWaitingRatio is the share of its limit that may wait for an overloaded pool.
	maxWaitingRatio = 0.125
	// These two are below the clients' attempt timeouts, so that a waiting request is not repeated.
	maxOtherWait, maxDropWait = 500 * time.Millisecond, time.Second
	// These two together are below a batch stream's bound on its outstanding requests, so that they do not block it.
	maxBulkLength, maxDropLength = 1 << 14, 1 << 15
	// callerShare is policy.share for all of one caller's queues of a class together.
	callerShare = 4
	// maxSmallCharge is the largest charge that an idle queue may start beyond its caller's share.
	maxSmallCharge = 16
)

// policy says how the requests of a class are scheduled.
type policy struct {
	pool poolIndex
	// share is the multiple of the pool's free capacity that one flow's running requests may reach.
	share float64
	// callerShare, if positive, replaces the constant.
	callerShare float64
	// bulkClass, if set, takes the requests that are declared as bulk, and the late ones of a large backlog.
	bulkClass Class
	// maxWait is the wait after which a request is refused.
	maxWait time.Duration
	// gracePeriod is how long a queue may have late requests without a break before it counts as overloaded, unless the node is saturated.
	gracePeriod time.Duration
	// maxLength, if positive, is the length of a queue from which new requests are refused.
	maxLength int
	// pacer limits the rate at which the class starts requests.
	pacer pacerIndex
}

var policies = [classCount]policy{
	ClassWrite:         {pool: poolLive, share: 1, bulkClass: classBulk, maxWait: maxOtherWait},
	ClassRead:          {pool: poolLive, share: 1, bulkClass: classBulkRead, maxWait: maxOtherWait},
	ClassSearch:        {pool: poolSearch, share: 1, bulkClass: classBulkSearch, maxWait: maxOtherWait, gracePeriod: searchGracePeriod, pacer: pacerSearch},
	ClassHot:           {pool: poolLive, share: 0.25, callerShare: 2, bulkClass: classBulk, maxWait: maxOtherWait},
	ClassDrop:          {pool: poolLive, share: 0.25, callerShare: 2, maxWait: maxDropWait, maxLength: maxDropLength},
	ClassScan:          {pool: poolScan, share: 1, bulkClass: classBulkScan, maxWait: maxOtherWait},
	ClassOperator:      {pool: poolOperator, share: 1, bulkClass: classBulk, maxWait: math.MaxInt64},
	ClassExport:        {pool: poolBulk, share: 2, maxWait: math.MaxInt64, pacer: pacerBulk},
	ClassRefresh:       {pool: poolRefresh, share: 0.25, callerShare: 1, maxWait: math.MaxInt64},
	ClassPoll:          {pool: poolRefresh, share: 0.25, callerShare: 1, maxWait: math.MaxInt64},
	ClassRemoteRefresh: {pool: poolRemote, share: 0.25, callerShare: 1, maxWait: math.MaxInt64},
	ClassRemotePoll:    {pool: poolRemote, share: 0.25, callerShare: 1, maxWait: math.MaxInt64},
	ClassBackfill:      {pool: poolScan, share: 0.5, callerShare: 1, maxWait: maxOtherWait, pacer: pacerBulkScan},
	classBulk:          {pool: poolBulk, share: 2, maxWait: maxOtherWait, maxLength: maxBulkLength, pacer: pacerBulk},
	classBulkRead:      {pool: poolBulk, share: 2, maxWait: maxOtherWait, maxLength: maxBulkLength, pacer: pacerBulk},
	classBulkSearch:    {pool: poolSearch, share: 0.25, callerShare: 1, maxWait: maxOtherWait, maxLength: maxBulkLength, pacer: pacerBulkSearch},
	classBulkScan:      {pool: poolScan, share: 0.25, callerShare: 1, maxWait: maxOtherWait, maxLength: maxBulkLength, pacer: pacerBulkScan},
}

// isBulk reports whether the class is limited to the capacity that other requests leave.
func (p *policy) isBulk() bool { return p.pacer >= pacerBulk }

// selectQueue returns the class whose queue takes a new request of c.
func (c Class) selectQueue(isBulk bool) Class {
	if bulkClass := policies[c].bulkClass; isBulk && bulkClass != ClassExempt {
		return bulkClass
	}
	return c
}
