package inventory

import (
	"errors"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// The ledger is on disk, so the leader looks up whose entry a compensation
// corrects. The answer is one byte in front of the key's evidence. It cannot
// become wrong before it is applied, because entries are immutable.

// PrepareEntryLookup returns the lookup of a command whose target is a ledger entry. lookUpKey may be nil.
func (r *Rules) PrepareEntryLookup(header command.Header, lookUpKey func(kv.Reader) ([]byte, error)) func(kv.Reader) ([]byte, error) {
	view, sequence := r.Holdings.Ledger.GetView(), topology.GetObjectSequence(header.Target)
	exists := r.Shards.GetObjectShard(header.Target) == r.Shard && view.HasAssigned(sequence)
	return func(reader kv.Reader) (evidence []byte, err error) {
		var isOwnEntry bool
		if exists {
			err = view.WalkChain(reader, header.Player.Account, sequence, func(entry *ledger.Entry) bool {
				isOwnEntry = entry.Account == header.Player.Account
				return false
			})
		}
		if err != nil && !errors.Is(err, ledger.ErrPruned) {
			return nil, err
		}
		evidence = wire.AppendBool(nil, isOwnEntry)
		if lookUpKey == nil {
			return evidence, nil
		}
		keyEvidence, err := lookUpKey(reader)
		return append(evidence, keyEvidence...), err
	}
}

// executeCompensate gets the evidence of PrepareEntryLookup, without which a command does not execute.
func (r *Rules) executeCompensate(request *command.Command, owner *holdings.Player) command.Result {
	if r.Evidence[0] == 0 {
		return command.NewResult(command.CodeEntryNotFound)
	}
	return r.exchangeAmounts(request, owner, topology.GetObjectSequence(request.Target))
}
