package economy

import (
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// A command costs one unit of service/scheduler for each of these.
const (
	ledgerEntriesPerCostUnit  = 2
	unwrittenBytesPerCostUnit = 512
	skippedRowsPerCostUnit    = 32
	// minReportedCost is above that of an ordinary command, also of one that fills a page of the ledger.
	minReportedCost = 32
)

// ListCostlyCommands returns the commands of the last entry whose work is worth a charge. No rule depends on it.
func (s *State) ListCostlyCommands() []apply.CommandCost { return s.context.CostlyCommands }

// EstimateClaimCost returns how many small commands take as long as an encoded claim_deliveries may, beyond what its size shows.
func (s *State) EstimateClaimCost(encoded []byte) int {
	const examinedStacksPerCommand = 16
	if s.lookupCommand.Decode(encoded) != nil || len(s.lookupCommand.Debits) > 0 {
		return 0
	}
	owner := s.holdings.FindPlayer(s.lookupCommand.Player.Account)
	if owner == nil {
		return 0
	}
	movedCount, examinedCount := s.inventory.EstimateClaimWork(owner)
	return movedCount + examinedCount/examinedStacksPerCommand
}

// countWork returns a number that rises by the cost of each command.
func (s *State) countWork() int {
	_, nextSequence := s.holdings.Ledger.GetRange()
	return int(nextSequence/ledgerEntriesPerCostUnit) + s.GetUnwrittenBytes()/unwrittenBytesPerCostUnit + s.context.SkippedRowCount/skippedRowsPerCostUnit
}

// applyMeasuredCommand appends the result of a command to the output, and records its cost.
func (s *State) applyMeasuredCommand(request *command.Command, evidence []byte) {
	index, workBefore, drainCost := len(s.output.Results), s.countWork(), 0
	if request.Operation == command.OperationErasePlayer || request.Operation == command.OperationMovePlayer {
		// Later entries take the inventory.
		drainCost = s.holdings.CountAmounts(s.holdings.FindPlayer(request.Player.Account))
	}
	s.output.Results = append(s.output.Results, command.Result{})
	s.applyCommand(request, evidence, &s.output.Results[index])
	if cost := max(drainCost, s.countWork()-workBefore); cost >= minReportedCost {
		s.context.CostlyCommands = append(s.context.CostlyCommands, apply.CommandCost{Index: index, Cost: uint32(cost)})
	}
}
