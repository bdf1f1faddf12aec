// Package apply has what every rule of the economy may depend on: the shard,
// its time, version and catalog, and the entry that is being applied.
package apply

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

// The kinds of timer. Of two timers with one deadline and ID, the lower kind fires first.
const (
	TimerListing = iota
	TimerTrade
	TimerDrop
	TimerBroadcast
	TimerDropAnnouncement
	TimerDraw
	TimerAuctionSweep
	TimerDropSync
	TimerQuotaUsage
	TimerOutageSync
	TimerListingExpiry
	TimerListingSweep
	TimerOrderExpiry
	TimerMail
	TimerAccountDrain
	TimerCatalogPart
	TimerListingRemoval
)

// Context is shared by the modules of one replica. Only economy.State, and
// the catalog's register, assign its fields.
type Context struct {
	Shard  topology.ShardID
	Layout topology.Layout
	Shards topology.ShardMap
	// IsResumed says that the shard alone has lost entries since the last restore of the world, and started Epoch then. It needs format.Version4.
	IsResumed bool
	// ResumedEpoch is the highest Epoch of a resumed shard that has reached this one, directly or not. Every message has it.
	ResumedEpoch uint64
	// LastDropIDs has, in ascending order, the last drop ID of each shard when this one was resumed under format.Version5.
	LastDropIDs []uint64
	// AwaitedShardCounts has, for each added region, the number of shards whose message.KindRegionReady is outstanding.
	AwaitedShardCounts [topology.MaxRegionCount]uint32
	// Version selects the rules. Encoders and decoders do not consult it: they
	// omit a field that is zero, and only the rules of its version set it.
	Version format.Version
	// Superseded has the rules of Version that a later one has replaced. Modules consult it instead of Version.
	Superseded superseded.Rules
	// Epoch is zero, or the time of the shard's last restore; see StartEpoch.
	Epoch      uint64
	EpochClock EpochClock
	Clock      hlc.LogClock
	// OpenClock has the time of every deadline of a listing or draw. It advances before any module's BeginEntry.
	OpenClock opentime.Clock
	Catalog   *catalog.Catalog
	// Currencies caches the catalog's currency IDs.
	Currencies []catalog.AssetID

	IDs     objectid.Allocator
	Timers  Timers
	Records records.Store
	Keys    *idempotency.Table

	// The remaining fields do not outlive an entry.

	Unreachable topology.RegionSet
	// StalledShards has the shards of reachable regions that have stopped answering the leader. It needs format.Version4.
	StalledShards []topology.ShardID
	// NearlyFullShards has the shards that have told the leader that they lack disk space. It needs format.Version5.
	NearlyFullShards []topology.ShardID
	// MayUseDiskReserve is that of the current or last command.
	MayUseDiskReserve bool
	// PreviousTime is Clock.Now before the entry.
	PreviousTime hlc.Timestamp
	// LatestTime is the upper bound of the cell's time, as Clock.Now is the lower. A date between them may or may not have passed.
	LatestTime hlc.Timestamp
	// FollowsGap says that the shard did not serve since PreviousTime, by the cell's time or by its leader's monotonic clock.
	FollowsGap bool
	// FollowsFailover is that of the current entry's hlc.EntryTime.
	FollowsFailover bool
	// RefusesWrites is that of the current entry's hlc.EntryTime.
	RefusesWrites bool
	// Caller and Evidence are the current command's, and nil while a message is applied.
	Caller, Evidence []byte
	// ExternalReference is that of the write whose command, request, credit or settlement is being applied.
	// Ledger entries, holds, requests and credits copy it.
	ExternalReference []byte
	// SettingDecidedAt is the sender's cell time at which the current message.KindSetting was first sent, or zero if it has none.
	SettingDecidedAt hlc.Timestamp
	// IsTargetAbsent says that the current command's target is known not to exist.
	IsTargetAbsent bool
	PrefetchQueue  prefetch.Queue
	// SkippedRowCount is the number of records that the entry's commands have examined without changing them.
	SkippedRowCount int
	CostlyCommands  []CommandCost
	// ReleasedAmountCount is the number of amounts in the offers of the trades that have closed since the current timer fired.
	ReleasedAmountCount int
}

// CommandCost is the work of the command at Index of an entry, in units of service/scheduler.
type CommandCost struct {
	Index int
	Cost  uint32
}

// NewContext returns the context of a shard that has not been loaded yet.
func NewContext(shard topology.ShardID) Context {
	return Context{Shard: shard, Version: format.Oldest, Superseded: superseded.SelectRules(format.Oldest), IDs: objectid.NewAllocator(shard), Records: records.NewStore()}
}

// SetVersion selects the rules of version.
func (c *Context) SetVersion(version format.Version) {
	c.Version, c.Superseded = version, superseded.SelectRules(version)
}

// RunWithReference runs action with another ExternalReference, which is nil for an expiry that the current write has only uncovered.
func (c *Context) RunWithReference(externalReference []byte, action func()) {
	previous := c.ExternalReference
	c.ExternalReference = externalReference
	action()
	c.ExternalReference = previous
}

// GetJoinedLayout returns the regions that serve, and that every shard of the world has logged.
func (c *Context) GetJoinedLayout() topology.Layout {
	for region, count := range c.AwaitedShardCounts[:len(c.Layout)] {
		if count > 0 {
			return c.Layout[:region]
		}
	}
	return c.Layout
}

// GetPlayerID returns the ID of the shard's player with the given account number.
func (c *Context) GetPlayerID(account uint64) topology.PlayerID {
	return topology.PlayerID{Region: c.Shard.Region(), Account: account}
}

// IsReachable reports whether the current entry considers region reachable.
func (c *Context) IsReachable(region topology.RegionID) bool {
	return region == c.Shard.Region() || !c.Unreachable.Contains(region)
}

// CheckReachable refuses a command that region must decide, if it is unreachable.
func (c *Context) CheckReachable(region topology.RegionID) command.Result {
	if !c.IsReachable(region) {
		return command.Result{Code: command.CodeRegionUnreachable, Region: region}
	}
	return command.Passed
}

// IsStalled reports whether the current entry considers shard stalled.
func (c *Context) IsStalled(shard topology.ShardID) bool {
	return slices.Contains(c.StalledShards, shard)
}

// CheckResponsive refuses a command that decider must decide, if that shard is unreachable or stalled.
func (c *Context) CheckResponsive(decider topology.ShardID) command.Result {
	if c.IsStalled(decider) {
		return command.NewResult(command.CodeUnavailable)
	}
	return c.CheckReachable(decider.Region())
}

// LacksDiskSpace reports whether decider would refuse the current command for its disks, if it were its own player's.
func (c *Context) LacksDiskSpace(decider topology.ShardID) bool {
	return !c.MayUseDiskReserve && slices.Contains(c.NearlyFullShards, decider)
}

// CheckAssetKind passes if the catalog has id as an asset of kind.
func (c *Context) CheckAssetKind(id catalog.AssetID, kind catalog.Kind) command.Result {
	if asset := c.Catalog.GetAsset(id); asset == nil || asset.Kind != kind {
		return command.Result{Code: command.CodeUnknownAsset, Asset: id}
	}
	return command.Passed
}

// CheckDuration passes if a listing or trade may stay open for milliseconds.
func (c *Context) CheckDuration(milliseconds uint64) command.Result {
	if limit := c.Catalog.GetRules().MaxListingDuration.Milliseconds(); milliseconds > uint64(limit) {
		return command.Result{Code: command.CodeInvalidDuration, Value: limit}
	}
	return command.Passed
}

// CheckListingDuration is CheckDuration for a listing, whose extensions count from format.Version2.
func (c *Context) CheckListingDuration(milliseconds uint64, auction *command.AuctionTerms) command.Result {
	if !c.Superseded.OmitsExtensionsFromDuration && auction.ExtensionMilliseconds > 0 {
		milliseconds += auction.MaxExtensionMilliseconds
	}
	return c.CheckDuration(milliseconds)
}

// AddMilliseconds returns the time that is milliseconds after timestamp.
func AddMilliseconds(timestamp hlc.Timestamp, milliseconds uint64) hlc.Timestamp {
	return timestamp + hlc.Timestamp(milliseconds*1000)
}
