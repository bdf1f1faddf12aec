package checker

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

const (
	// maxTimelineLength bounds the memory of a hot player.
	maxTimelineLength = 1 << 19
	// windowLength bounds one search, whose memory is quadratic in its length.
	windowLength = 512
	// searchTimeout ends a search that has had to backtrack, which only a
	// history that is not linearizable causes.
	searchTimeout = time.Minute
	// trackedCurrencyCount is the number of currencies that the model follows,
	// by their position in the catalog.
	trackedCurrencyCount = 3
	unknownBalance       = -1
)

type balances [trackedCurrencyCount]int64

var unknownBalances = balances{unknownBalance, unknownBalance, unknownBalance}

// timeline has every answer that showed a version of one player.
type timeline struct{ steps []playerStep }

// playerStep is one answer, as an input of the player model.
type playerStep struct {
	history.Call
	version int64
	// isChange says that the step made its version. The model then knows the
	// balances after it, if it knew them at the previous version.
	isChange bool
	// debits and credits are those of a change.
	debits, credits balances
	// mayDebitClaimable says that what the balance lacks of a debit was claimable.
	mayDebitClaimable bool
	// mayRepayDebt says that a credit to an empty balance may have repaid a debt instead.
	mayRepayDebt bool
	// observed has the balances that the answer showed.
	observed balances
	// inventory is the fingerprint of a complete read, or zero.
	inventory uint64
	// expectedVersion is that of a successful conditional change, or -1.
	expectedVersion int64
	control         controlStep
	// rank is the number of steps that the versions order before this one.
	rank int
}

// controlStep is what a step says about the lease and the freeze.
type controlStep struct {
	usedEpoch, grantedEpoch uint64
	// setsFreeze changes the freeze to isFrozen; showsFreeze observes it.
	setsFreeze, showsFreeze, isFrozen bool
	// isOrderUnknown says that a concurrent change of the freeze may have been the later one.
	isOrderUnknown bool
}

func (c *checker) isSampled(player string) bool {
	return history.HashPlayer(player)%c.samplingInterval == 0
}

// findTrackedCurrency returns an asset's index in balances, or -1.
func (c *checker) findTrackedCurrency(id catalog.AssetID) int {
	assets := c.catalog.ListAssets()
	return slices.IndexFunc(assets[:min(len(assets), trackedCurrencyCount)], func(asset catalog.Asset) bool {
		return asset.ID == id && asset.Kind == catalog.KindCurrency
	})
}

func (c *checker) addStep(player topology.PlayerID, step playerStep) {
	c.timelines.update(player, func(target *timeline) {
		// The model treats an omitted change like a credit, which a freeze is not.
		if len(target.steps) < maxTimelineLength || step.control.setsFreeze {
			target.steps = append(target.steps, step)
		}
	})
}

func (c *checker) addPlayerWrite(decided operation, changes []amount) {
	request, response := decided.Request, decided.Response
	if !c.isSampled(cmp.Or(request.Player, c.formatPlayer(decided.player))) {
		return
	}
	step := playerStep{Call: decided.Call, version: int64(response.Version), observed: unknownBalances, expectedVersion: -1}
	for _, change := range changes {
		if index := c.findTrackedCurrency(change.asset); index >= 0 && request.GetDiscardDeliveries() == nil {
			step.debits[index] += max(0, -change.quantity)
			step.credits[index] += max(0, change.quantity)
		}
	}
	switch failure := response.Error; {
	case decided.isOK && request.GetAcquireLease() != nil:
		step.isChange, step.control.grantedEpoch = true, response.LeaseEpoch
	case decided.isOK && request.GetFreezePlayer() != nil:
		step.isChange, step.control = true, controlStep{setsFreeze: true, isFrozen: request.GetFreezePlayer().Frozen}
	case decided.isOK && len(changes)+len(request.GetExchange().GetUpdate()) > 0:
		if step.isChange = true; request.ExpectedVersion != nil {
			step.expectedVersion = int64(*request.ExpectedVersion)
		}
		if step.mayDebitClaimable = request.GetCompensate() != nil || request.GetClawBack() != nil; !step.mayDebitClaimable {
			step.control = controlStep{usedEpoch: request.LeaseEpoch, showsFreeze: true}
		}
	case hasCode(failure, command.CodePlayerFrozen):
		step.control = controlStep{showsFreeze: true, isFrozen: true}
	case hasCode(failure, command.CodeVersionMismatch) && request.GetExpectedVersion() == response.Version:
		c.addViolation(Rules, "version_mismatch at the expected version: %s", describeWrite(decided.Write))
	case hasCode(failure, command.CodeInsufficientFunds):
		if index := c.findTrackedCurrency(c.findAssetID(failure.Asset)); index >= 0 {
			// A rejected listing does not report its deposit.
			if step.observed[index] = failure.Value; len(changes) > 0 && request.GetCreateListing() == nil && step.debits[index] <= failure.Value {
				c.addViolation(Rules, "insufficient_funds with sufficient funds: %s", describeWrite(decided.Write))
			}
		}
	}
	c.addStep(decided.player, step)
}

func (c *checker) addPlayerRead(query *sunreachv1.GetPlayerRequest, read history.Read) {
	view := read.Response.GetPlayer()
	if !c.isSampled(query.GetPlayer()) || view == nil && !hasCode(read.Response.Error, command.CodePlayerNotFound) {
		return
	}
	step := playerStep{Call: read.Call, version: int64(view.GetVersion()), observed: unknownBalances, expectedVersion: -1}
	step.control = controlStep{showsFreeze: true, isFrozen: view.GetFrozen()}
	isWhole := view != nil && query.GetPageToken() == "" && view.NextPageToken == ""
	for index, asset := range c.catalog.ListAssets()[:min(c.catalog.CountAssets(), trackedCurrencyCount)] {
		if isWhole && asset.Kind == catalog.KindCurrency && (len(query.Assets) == 0 || slices.Contains(query.Assets, asset.Name)) {
			step.observed[index] = 0
		}
	}
	if isWhole && len(query.Assets) == 0 {
		c.checkHeldFunds(view)
	}
	c.checkDebts(view)
	for _, available := range view.GetAvailable() {
		parsed := c.parseAmount(available)
		if index := c.findTrackedCurrency(parsed.asset); index >= 0 {
			step.observed[index] = parsed.quantity
		}
		if isWhole && len(query.Assets) == 0 {
			step.inventory += parsed.getFingerprint()
		}
	}
	c.addStep(c.parsePlayer(query.GetPlayer()), step)
}

// playerModel is the sequential specification of one player. Credits from other
// players are not calls on this key: a gap in the versions stands for them, and
// makes the balances unknown until an answer shows them again.
type playerModel struct {
	stepCount int
	version   int64
	balances  balances
	inventory uint64
	// leaseEpoch is zero, and isFreezeKnown false, until a step shows them.
	leaseEpoch              uint64
	isFreezeKnown, isFrozen bool
}

// applyStep returns the state after step, and why step is impossible if it is.
func (m playerModel) applyStep(step *playerStep) (next playerModel, failure string) {
	switch {
	case m.stepCount < step.rank || step.version < m.version || step.isChange && step.version == m.version:
		return m, "its version is out of order"
	case step.expectedVersion >= 0 && (step.expectedVersion < m.version || step.expectedVersion >= step.version):
		return m, "it succeeded at a version other than expected_version"
	case step.control.usedEpoch != 0 && step.control.usedEpoch < m.leaseEpoch:
		return m, "it succeeded with a stale lease"
	case step.control.grantedEpoch != 0 && step.control.grantedEpoch <= m.leaseEpoch:
		return m, "its lease epoch did not increase"
	case step.control.showsFreeze && m.isFreezeKnown && step.control.isFrozen != m.isFrozen:
		return m, "it contradicts the freeze"
	}
	m.stepCount, m.leaseEpoch = m.stepCount+1, max(m.leaseEpoch, step.control.grantedEpoch)
	if step.control.setsFreeze || step.control.showsFreeze {
		m.isFreezeKnown, m.isFrozen = !step.control.isOrderUnknown, step.control.isFrozen
	}
	if step.version > m.version {
		if m.inventory = 0; !step.isChange || step.version > m.version+1 {
			m.balances = unknownBalances
		}
		m.version = step.version
	}
	for index := range m.balances {
		balance := &m.balances[index]
		if step.isChange && *balance != unknownBalance {
			if *balance < step.debits[index] && !step.mayDebitClaimable {
				return m, "it spent more than the balance"
			}
			if *balance -= min(step.debits[index], *balance); *balance == 0 && step.credits[index] > 0 && step.mayRepayDebt {
				*balance = unknownBalance
			} else {
				*balance += step.credits[index]
			}
		}
		if observed := step.observed[index]; observed != unknownBalance {
			if *balance != unknownBalance && *balance != observed {
				return m, "it shows a balance that the earlier answers contradict"
			}
			*balance = observed
		}
	}
	if step.inventory != 0 && m.inventory != 0 && step.inventory != m.inventory {
		return m, "it shows another inventory at the same version"
	}
	m.inventory = cmp.Or(step.inventory, m.inventory)
	return m, ""
}

// getOrder is the position that a step's version gives it: a change precedes
// the other answers with its version.
func (s *playerStep) getOrder() int64 {
	if s.isChange {
		return 2 * s.version
	}
	return 2*s.version + 1
}

func (c *checker) checkTimeline(player topology.PlayerID, target *timeline) {
	steps := target.steps
	atomic.AddInt64(&c.coverage.LinearizedCount, int64(len(steps)))
	if len(steps) < 2 {
		return
	}
	c.relaxFreezes(steps)
	if expected := c.accounts.find(player); expected != nil && expected.mayHaveDebts {
		for index := range steps {
			steps[index].mayRepayDebt = true
		}
	}
	observations := make([]observation, len(steps))
	for index, step := range steps {
		if observations[index] = (observation{step.Call, step.version, step.version}); step.isChange {
			observations[index].upper--
		}
	}
	if !c.checkOrder("player", c.formatPlayer(player), observations) {
		return
	}
	slices.SortFunc(steps, func(a, b playerStep) int {
		return cmp.Or(cmp.Compare(a.getOrder(), b.getOrder()), cmp.Compare(a.Invoked, b.Invoked))
	})
	for index := 1; index < len(steps); index++ {
		if steps[index].rank = index; steps[index].getOrder() == steps[index-1].getOrder() {
			steps[index].rank = steps[index-1].rank
		}
	}
	// The pass in version order names the offending step, and spares the search
	// from exhausting the orders of concurrent answers that have one version.
	state := playerModel{version: -1, balances: unknownBalances}
	for window := range slices.Chunk(steps, windowLength) {
		initial := state
		for index := range window {
			var failure string
			if state, failure = state.applyStep(&window[index]); failure != "" {
				c.addViolation(MonotonicReads, "player=%s: an answer is not linearizable, because %s: %+v", c.formatPlayer(player), failure, window[index])
				return
			}
		}
		if !c.isLinearizable(initial, window) {
			c.addViolation(MonotonicReads, "player=%s: the answers with versions %d to %d have no linearization", c.formatPlayer(player), window[0].version, state.version)
			return
		}
	}
}

func (c *checker) isLinearizable(initial playerModel, steps []playerStep) bool {
	operations := make([]porcupine.Operation, len(steps))
	for index := range steps {
		step := &steps[index]
		operations[index] = porcupine.Operation{Input: step, Call: int64(step.Invoked), Return: int64(step.Completed) + c.history.Setup.ClockErrorMicroseconds}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			next, failure := state.(playerModel).applyStep(input.(*playerStep))
			return failure == "", next
		},
	}, operations, searchTimeout) == porcupine.Ok
}
