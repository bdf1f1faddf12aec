package sequencer

import (
	"strconv"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
	"github.com/sulvane/sunreach/internal/engine/local"
)

// congestionReportLifetime spans several acknowledgements of a busy channel, whose commits may be slow.
const congestionReportLifetime = 5 * ReportInterval

// congestionReport is the latest congestion that another shard has reported.
type congestionReport struct {
	congestion admission.Congestion
	expiresAt  time.Duration
}

// keyRole is the part that a key has in a write.
type keyRole uint8

const (
	// roleLocal is the acting player, or a drop, whose losers their own shards reject.
	roleLocal keyRole = iota
	// roleRecipient and roleListing get a message for each write, from any shard.
	roleRecipient
	roleListing
)

// rateKey is a key whose writes are limited together, before they debit anything.
type rateKey struct {
	// id is an account or an object ID.
	id     uint64
	region topology.RegionID
	role   keyRole
}

// trackedKey is a fairness key in a form that status reports can print.
type trackedKey struct {
	value    uint64
	isTarget bool
}

// hotKeyLimiter limits the rate of a shard's hot keys by the congestion of the shards that they load.
type hotKeyLimiter struct {
	node              *local.Node
	shard             topology.ShardID
	limiter           *admission.Limiter[rateKey]
	congestion        admission.CongestionMeter
	congestionReports map[topology.ShardID]congestionReport
	// keys and recipients are for status reports. The limiter's own counts
	// are too short for the rates that those list; see journal/hot-keys.md.
	keys       admission.HotKeyTracker[trackedKey]
	recipients admission.HotKeyTracker[topology.PlayerID]
}

func newHotKeyLimiter(node *local.Node, shard topology.ShardID) *hotKeyLimiter {
	h := &hotKeyLimiter{
		node: node, shard: shard, congestionReports: map[topology.ShardID]congestionReport{},
		keys:       admission.HotKeyTracker[trackedKey]{Window: time.Second},
		recipients: admission.HotKeyTracker[topology.PlayerID]{Window: time.Second},
	}
	h.limiter = admission.NewLimiter(node.World.Regions[shard.Region()].ShardCount, h.getKeyStatus)
	return h
}

// observeWrite counts a write, which may be a duplicate, for describeHotKeys.
func (h *hotKeyLimiter) observeWrite(header *command.Header) {
	h.keys.Observe(trackedKey{header.FairnessKey, header.HasTargetKey()}, h.node.Now)
	if header.Operation.GetDescriptor().RateLimitKey == command.RateLimitRecipient {
		h.recipients.Observe(header.Recipient, h.node.Now)
	}
}

// admitWrite counts a write, and reports whether its hot key, if it has one, admits it.
func (h *hotKeyLimiter) admitWrite(header *command.Header) (isAdmitted, hasHotKey bool) {
	actor, now := rateKey{id: header.Player.Account}, h.node.Now
	switch key := header.Operation.GetDescriptor().RateLimitKey; {
	case key == command.RateLimitRecipient && h.node.Unreachable.Contains(header.Recipient.Region):
		// It joins the backlog, which the recipient's shard applies at its own pace.
	case key == command.RateLimitRecipient:
		return h.limiter.Admit(now, actor, rateKey{header.Recipient.Account, header.Recipient.Region, roleRecipient})
	case key == command.RateLimitDrop || economy.IsDropAuctionID(header.Target):
		return h.limiter.Admit(now, actor, rateKey{id: header.Target})
	case key == command.RateLimitListing:
		return h.limiter.Admit(now, actor, rateKey{id: header.Target, role: roleListing})
	}
	return h.limiter.Admit(now, actor)
}

// buildShedResult returns the refusal of a shed write. Retries multiply the rate of a listing
// behind a partition until it is shed, but the cause to report is the partition.
func (h *hotKeyLimiter) buildShedResult(header *command.Header) command.Result {
	isOnListing := header.Operation.GetDescriptor().RateLimitKey == command.RateLimitListing
	if region := topology.GetObjectRegion(header.Target); isOnListing && h.node.Unreachable.Contains(region) {
		return command.Result{Code: command.CodeRegionUnreachable, Region: region}
	}
	return command.Result{Code: command.CodeOverloaded}
}

func (h *hotKeyLimiter) getKeyStatus(key rateKey) admission.KeyStatus {
	owner, layout := h.shard, h.node.World.Regions
	switch {
	case key.role == roleListing:
		owner = h.node.World.GetShardMap().GetObjectShard(key.id)
	case key.role == roleRecipient && int(key.region) < len(layout):
		owner = layout.GetShardMap().GetPlayerShard(topology.PlayerID{Region: key.region, Account: key.id})
	}
	status := admission.KeyStatus{IsShared: key.role != roleLocal, Congestion: h.congestion.GetCongestion()}
	if report := h.congestionReports[owner]; h.node.Now < report.expiresAt {
		status.Congestion = report.congestion
	} else if owner != h.shard && status.Congestion != admission.NoCongestion {
		status.Congestion = admission.MildCongestion // Only the owner knows the key's total rate.
	}
	return status
}

func (h *hotKeyLimiter) recordCongestion(destination topology.ShardID, congestion admission.Congestion) {
	if congestion != admission.NoCongestion {
		h.congestionReports[destination] = congestionReport{congestion, h.node.Now + congestionReportLifetime}
	}
}

func (h *hotKeyLimiter) describeHotKeys() (described []*sunreachv1.HotKey) {
	layout := h.node.World.Regions
	for _, hotKey := range h.keys.ListHotKeys(h.node.Now) {
		name := strconv.FormatUint(hotKey.Key.value, 10)
		if !hotKey.Key.isTarget {
			name = layout.FormatPlayer(topology.PlayerID{Region: h.node.Region, Account: hotKey.Key.value})
		}
		described = append(described, &sunreachv1.HotKey{Key: name, RequestsPerSecond: hotKey.RequestsPerSecond})
	}
	for _, hotKey := range h.recipients.ListHotKeys(h.node.Now) {
		if int(hotKey.Key.Region) < len(layout) { // Commands are counted before they are validated.
			described = append(described, &sunreachv1.HotKey{Key: layout.FormatPlayer(hotKey.Key), RequestsPerSecond: hotKey.RequestsPerSecond, Recipient: true})
		}
	}
	return described
}
