package shard

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/admission"
)

// congestionReportLifetime spans several acknowledgements of a busy channel, whose commits may be slow.
const congestionReportLifetime = 5 * reportInterval

// unreachableHotKeyRetryDelay bounds the retries of a hot key behind a cut. The clients' retry budget does not
// cover region_unreachable, and with the default delay a call of 10 s makes 27 attempts.
const unreachableHotKeyRetryDelay = 4 * time.Second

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

// applyRateLimit counts a write, and reports whether its hot key, if it has one, admits it.
func (l *leader) applyRateLimit(header *command.Header) (isAdmitted, hasHotKey bool) {
	actor := rateKey{id: header.Player.Account}
	switch key := header.Operation.GetDescriptor().RateLimitKey; {
	case key == command.RateLimitRecipient && l.engine.unreachable.Contains(header.Recipient.Region):
		// It joins the backlog, which the recipient's shard applies at its own pace.
	case key == command.RateLimitRecipient:
		return l.limiter.Admit(l.engine.now, actor, rateKey{header.Recipient.Account, header.Recipient.Region, roleRecipient})
	case key == command.RateLimitDrop || economy.IsDropAuctionID(header.Target):
		return l.limiter.Admit(l.engine.now, actor, rateKey{id: header.Target})
	case key == command.RateLimitListing:
		return l.limiter.Admit(l.engine.now, actor, rateKey{id: header.Target, role: roleListing})
	}
	return l.limiter.Admit(l.engine.now, actor)
}

// buildShedResult returns the refusal of a shed write. Retries multiply the rate of
// a listing behind a cut until it is shed, but the cause to report is the cut.
func (l *leader) buildShedResult(call *Call) command.Result {
	if l.engine.unreachable != 0 {
		header := command.Peek(call.Command)
		isOnListing := header.Operation.GetDescriptor().RateLimitKey == command.RateLimitListing
		if region := topology.GetObjectRegion(header.Target); isOnListing && l.engine.unreachable.Contains(region) {
			return command.Result{Code: command.CodeRegionUnreachable, Region: region}
		}
	}
	return command.Result{Code: command.CodeOverloaded}
}

func (l *leader) getKeyStatus(key rateKey) admission.KeyStatus {
	owner, layout := l.replica.shard, l.engine.world.Regions
	switch {
	case key.role == roleListing:
		owner = l.engine.world.GetShardMap().GetObjectShard(key.id)
	case key.role == roleRecipient && int(key.region) < len(layout):
		owner = layout.GetShardMap().GetPlayerShard(topology.PlayerID{Region: key.region, Account: key.id})
	}
	status := admission.KeyStatus{IsShared: key.role != roleLocal, Congestion: l.congestion.GetCongestion()}
	if report := l.congestionReports[owner]; l.engine.now < report.expiresAt {
		status.Congestion = report.congestion
	} else if owner != l.replica.shard && status.Congestion != admission.NoCongestion {
		status.Congestion = admission.MildCongestion // Only the owner knows the key's total rate.
	}
	return status
}

func (l *leader) recordCongestion(destination topology.ShardID, congestion admission.Congestion) {
	if congestion != admission.NoCongestion {
		l.congestionReports[destination] = congestionReport{congestion, l.engine.now + congestionReportLifetime}
	}
}
