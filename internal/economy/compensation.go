package economy

import (
	"errors"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// The ledger is on disk, so the leader looks up whose entry a compensation
// corrects. The answer is one byte in front of the key's evidence. It cannot
// become wrong before it is applied, because entries are immutable.

// prepareCompensationLookup is PrepareLookup for a compensation. lookUpKey may be nil.
func (s *State) prepareCompensationLookup(header command.Header, lookUpKey func(kv.Reader) ([]byte, error)) func(kv.Reader) ([]byte, error) {
	view, sequence := s.ledger.GetView(), topology.GetObjectSequence(header.Target)
	exists := topology.GetObjectShard(header.Target) == s.shard && sequence < view.NextSequence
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

// executeCompensate gets the evidence of prepareCompensationLookup, which checkKey has required.
func (s *State) executeCompensate(request *command.Command, owner *playerRow, evidence []byte) command.Result {
	if evidence[0] == 0 {
		return newResult(command.CodeEntryNotFound)
	}
	return s.executeExchange(request, owner, topology.GetObjectSequence(request.Target))
}
