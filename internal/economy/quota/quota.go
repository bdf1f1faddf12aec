// Package quota limits what the writes of one player's tokens can make a shard keep.
//
// A quota refuses, because a rejection would itself be recorded. Services have
// none: they can mint, and they act for accounts such as vendors.
package quota

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordUsage = 'x'

const day = hlc.Timestamp(24 * time.Hour / time.Microsecond)

// The buckets of a player. That of the permanent keys of a frozen player is separate, so it ends with the freeze.
const (
	bucketRecords = iota
	bucketPermanentRecords
	bucketFrozenKeys
	bucketCount
)

// The limits are rules of format.Version3.
const (
	maxOpenListingCount    = 5000
	maxOpenTradeCount      = 100
	maxPendingRequestCount = 1000
)

// maxOpenOrderCount includes the pending orders.
const maxOpenOrderCount = 1000

// maxOpenMailCount bounds the sent mail whose end has not come back.
const maxOpenMailCount = 100

// dailyLimits is indexed by bucket. The last is small because every write of a frozen player is rejected.
var dailyLimits = [bucketCount]struct {
	quota command.Quota
	count int64
}{{command.QuotaDailyRecords, 200_000}, {command.QuotaDailyPermanentRecords, 20_000}, {command.QuotaDailyPermanentRecords, 20}}

// usage has the leaky buckets of the daily quotas. It is keyed by account, and exists until all have drained.
type usage struct {
	// drainedAt is when a bucket is empty. The bucket is full while that is a day ahead.
	drainedAt [bucketCount]hlc.Timestamp
	checkAt   hlc.Timestamp
	timer     flat.Handle
}

// Meter is the module.
type Meter struct {
	module.Services
	// CountOpenTrades is set before the first entry.
	CountOpenTrades func(account uint64) int
	rows            records.Table[usage]
}

// NewMeter returns a meter without usage, and registers its records.
func NewMeter(services module.Services) *Meter {
	m := &Meter{Services: services}
	m.rows.Register(&m.Records, recordUsage, records.Codec[usage]{Append: appendUsage, Load: m.loadUsage})
	return m
}

// ListHandlers implements module.Module.
func (m *Meter) ListHandlers() module.Handlers {
	return module.Handlers{Timers: map[uint8]func(uint64){apply.TimerQuotaUsage: m.removeIfDrained}}
}

// Cost is what a write adds to each bucket.
type Cost [bucketCount]int64

// CheckWrite returns the cost of a player token's write whose key is new, or the refusal. owner may be nil.
// A write that starts below a daily limit may exceed it.
func (m *Meter) CheckWrite(request *command.Command, owner *holdings.Player) (Cost, command.Result) {
	writeCost := m.computeCost(request.Key, request.Debits, owner)
	cost, aliasCost := writeCost, Cost{}
	if request.HasCanonicalKey() {
		// The debits are charged under the canonical key, whose write must still pass after the alias.
		aliasCost = m.computeCost(request.Key, nil, owner)
		cost = aliasCost
	}
	if quota, count, limit := m.countOpenObjects(request, owner); quota != 0 && count >= limit {
		return Cost{}, command.NewQuotaResult(quota, int64(limit))
	}
	if used := m.rows.Find(request.Player.Account); used != nil {
		for index, limit := range dailyLimits {
			if writeCost[index] > 0 && m.getBacklog(&used.Value, index)+hlc.Timestamp(aliasCost[index]+1)*(day/hlc.Timestamp(limit.count)) > day {
				return Cost{}, command.NewQuotaResult(limit.quota, limit.count)
			}
		}
	}
	return cost, command.Passed
}

func (m *Meter) computeCost(key command.KeyID, debits []command.Amount, owner *holdings.Player) Cost {
	cost := Cost{bucketRecords: int64(1 + len(debits))}
	switch {
	case !m.Keys.IsPermanent(key):
	case owner != nil && owner.Value.IsFrozen:
		cost[bucketFrozenKeys]++
	default:
		cost[bucketPermanentRecords]++
	}
	for index := range debits {
		if debits[index].Serial != 0 {
			cost[bucketPermanentRecords]++
		}
	}
	return cost
}

// countOpenObjects returns how many owner has of what request would create. quota is zero if it creates nothing.
func (m *Meter) countOpenObjects(request *command.Command, owner *holdings.Player) (quota command.Quota, count, limit int) {
	switch descriptor := request.Operation.GetDescriptor(); {
	case owner == nil:
	case request.Operation == command.OperationCreateListing:
		return command.QuotaOpenListings, m.Holdings.CountIndexedIDs(owner, holdings.IndexListings), maxOpenListingCount
	case request.Operation == command.OperationOpenTrade:
		return command.QuotaOpenTrades, m.CountOpenTrades(owner.Key), maxOpenTradeCount
	case request.Operation == command.OperationCreateOrder && m.Holdings.CountIndexedIDs(owner, holdings.IndexOrders) >= maxOpenOrderCount:
		return command.QuotaOpenOrders, maxOpenOrderCount, maxOpenOrderCount
	case request.Operation == command.OperationSendMail:
		return command.QuotaOpenMail, m.Holdings.CountIndexedIDs(owner, holdings.IndexSentMail), maxOpenMailCount
	case descriptor.HasPayment || descriptor.Target == command.TargetTrade || descriptor.Target == command.TargetOrder:
		return command.QuotaPendingRequests, m.Holdings.CountIndexedIDs(owner, holdings.IndexPendingHolds), maxPendingRequestCount
	}
	return 0, 0, 0
}

// getBacklog returns the time in which a bucket drains. Only a clock that was set back makes it exceed two days.
func (m *Meter) getBacklog(used *usage, index int) hlc.Timestamp {
	if backlog := used.drainedAt[index] - m.Clock.Now; backlog > 0 && backlog <= 2*day {
		return backlog
	}
	return 0
}

// ChargeWrite adds the cost of a write that has been recorded.
func (m *Meter) ChargeWrite(account uint64, cost Cost) {
	used := m.rows.Find(account)
	if used == nil {
		used = m.rows.Insert(account)
		m.scheduleCheck(used, m.Clock.Now.Add(time.Hour))
	}
	value := m.rows.Edit(used)
	for index, limit := range dailyLimits {
		added := hlc.Timestamp(cost[index]) * (day / hlc.Timestamp(limit.count))
		value.drainedAt[index] = m.Clock.Now + min(m.getBacklog(value, index)+added, 2*day)
	}
}

func (m *Meter) scheduleCheck(used *records.Row[usage], checkAt hlc.Timestamp) {
	used.Value.checkAt, used.Value.timer = checkAt, m.Timers.Add(flat.Timer{Deadline: checkAt, ID: used.Key, Kind: apply.TimerQuotaUsage})
}

func (m *Meter) removeIfDrained(account uint64) {
	used := m.rows.Find(account)
	value := m.rows.Edit(used)
	m.Timers.Remove(value.timer)
	for index := range bucketCount {
		if m.getBacklog(value, index) > 0 {
			m.scheduleCheck(used, m.Clock.Now.Add(time.Hour))
			return
		}
	}
	m.rows.Remove(used)
}

func appendUsage(buffer []byte, source *records.Row[usage]) []byte {
	for _, drainedAt := range source.Value.drainedAt {
		buffer = records.AppendIntegers(buffer, uint64(drainedAt))
	}
	return records.AppendIntegers(buffer, uint64(source.Value.checkAt))
}

func (m *Meter) loadUsage(decoder *wire.Decoder, target *records.Row[usage]) {
	for index := range target.Value.drainedAt {
		records.ReadInteger(decoder, &target.Value.drainedAt[index])
	}
	m.scheduleCheck(target, hlc.Timestamp(decoder.ReadUvarint()))
}
