package inventory

import (
	"errors"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// The ledger is on disk, so the leader looks up whose entry a compensation
// corrects. The answer is one byte in front of the key's evidence. It cannot
// become wrong before it is applied, because entries are immutable.

// The answers.
const (
	entryIsAbsent = iota
	entryIsOwn
	// entryIsCorrected is entryIsOwn for an entry that a compensation of format.Version1 has corrected.
	entryIsCorrected
)

// PrepareEntryLookup returns the lookup of a command whose target is a ledger entry. lookUpKey may be nil.
func (r *Rules) PrepareEntryLookup(header command.Header, lookUpKey func(kv.Reader) ([]byte, error)) func(kv.Reader) ([]byte, error) {
	view, sequence := r.Holdings.Ledger.GetView(), topology.GetObjectSequence(header.Target)
	exists := r.Shards.GetObjectShard(header.Target) == r.Shard && view.HasAssigned(sequence)
	var ledgerHead uint64 // It is zero unless the player's later entries must be searched for a correction.
	if owner := r.Holdings.FindPlayer(header.Player.Account); owner != nil && r.mayHaveUnrecordedCorrection(sequence) {
		ledgerHead = owner.Value.LedgerHead
	}
	return func(reader kv.Reader) (evidence []byte, err error) {
		answer := byte(entryIsAbsent)
		if exists {
			err = view.WalkChain(reader, header.Player.Account, sequence, func(entry *ledger.Entry) bool {
				if entry.Account == header.Player.Account {
					answer = entryIsOwn
				}
				return false
			})
		}
		if answer == entryIsOwn {
			err = view.WalkChain(reader, header.Player.Account, ledgerHead, func(entry *ledger.Entry) bool {
				if entry.Corrects == sequence {
					answer = entryIsCorrected
				}
				return answer == entryIsOwn && entry.Previous > sequence
			})
		}
		if err != nil && !errors.Is(err, ledger.ErrPruned) {
			return nil, err
		}
		evidence = []byte{answer}
		if lookUpKey == nil {
			return evidence, nil
		}
		keyEvidence, err := lookUpKey(reader)
		return append(evidence, keyEvidence...), err
	}
}

// PrepareEntryReport returns the lookup of what player, who has moved, knows of the entry with entryID.
func (r *Rules) PrepareEntryReport(player topology.PlayerID, entryID uint64) func(kv.Reader) (inheritance.Target, error) {
	isRecorded := r.corrections.Find(ledger.NewCorrection(r.Shard, entryID)) != nil
	isPruned := topology.GetObjectSequence(entryID) < r.Holdings.Ledger.GetView().FirstSequence
	lookUpEntry := r.PrepareEntryLookup(command.Header{Player: player, Target: entryID}, nil)
	return func(reader kv.Reader) (entry inheritance.Target, err error) {
		evidence, err := lookUpEntry(reader)
		if err != nil {
			return entry, err
		}
		if entry.IsCorrected = isRecorded || evidence[0] == entryIsCorrected; evidence[0] != entryIsAbsent && !isPruned {
			entry.Owner = player
		}
		return entry, nil
	}
}

// executeCompensate gets the evidence of PrepareEntryLookup, without which a command does not execute.
func (r *Rules) executeCompensate(request *command.Command, owner *holdings.Player) command.Result {
	corrects, hasRecords := ledger.NewCorrection(r.Shard, request.Target), !r.Superseded.OmitsCorrectionRecords
	isRecorded, isCorrected := r.corrections.Find(corrects) != nil, r.Evidence[0] == entryIsCorrected
	if r.Evidence[0] == entryIsAbsent {
		entry, result := r.Holdings.FindInheritedTarget(request, owner, command.CodeEntryNotFound)
		if result.Code != 0 {
			return result
		}
		isCorrected = entry.IsCorrected
	}
	switch {
	case hasRecords && corrects < r.Holdings.Ledger.GetView().FirstSequence:
		return command.NewResult(command.CodeEntryNotFound)
	case (isRecorded || isCorrected) && !request.IsAdditional:
		return command.NewResult(command.CodeAlreadyCompensated)
	}
	result := r.exchangeAmounts(request, owner, corrects)
	if result.Code == command.CodeOK && hasRecords && !isRecorded {
		r.recordCorrection(corrects)
	}
	return result
}
