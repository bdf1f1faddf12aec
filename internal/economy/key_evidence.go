package economy

import (
	"bytes"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// The IDs that a command can have evidence of. All but the first exist from format.Version3.
const (
	evidenceOwn = iota
	evidenceVariant
	evidenceService
	evidenceAttempt
	evidenceCount
)

// keyEvidence has the evidence of each ID, for idempotency.Table.Check.
type keyEvidence [evidenceCount][]byte

// evidenceListPrefix precedes the length-prefixed elements of a keyEvidence. The evidence
// of one ID never starts with it, because it starts with an epoch, or with a zero and an epoch.
var evidenceListPrefix = []byte{0, 0}

// decodeKeyEvidence reverses prepareKeyLookup.
func (s *State) decodeKeyEvidence(decoded *keyEvidence, encoded []byte) {
	list, isList := bytes.CutPrefix(encoded, evidenceListPrefix)
	if !isList || s.context.Superseded.OmitsKeyVariants {
		*decoded = keyEvidence{evidenceOwn: encoded}
		return
	}
	decoder := wire.NewDecoder(list)
	for index := range decoded {
		decoded[index] = decoder.ReadBytes()
	}
}

// prepareKeyLookup is idempotency.Table.PrepareLookup for every ID that checkKey or the trail can need.
func (s *State) prepareKeyLookup(header *command.Header) func(kv.Reader) ([]byte, error) {
	keys := s.context.Keys
	lookUpOwn := keys.PrepareLookup(header.Key)
	if s.context.Superseded.OmitsKeyVariants {
		return lookUpOwn
	}
	var lookUpVariant, lookUpService, lookUpAttempt func(kv.Reader) ([]byte, error)
	if s.mayHaveVariantRecord(header.VariantKey) {
		lookUpVariant = keys.PrepareLookup(header.VariantKey)
	}
	if header.Operation == command.OperationAbandonKey || keys.IsPastRetention(header.Key) {
		lookUpService = keys.PrepareLookup(header.Key.GetServiceID())
	}
	if header.AttemptKey != (command.KeyID{}) {
		lookUpAttempt = keys.PrepareLookup(header.AttemptKey)
	}
	if lookUpVariant == nil && lookUpService == nil && lookUpAttempt == nil {
		return lookUpOwn
	}
	return combineLookups([evidenceCount]func(kv.Reader) ([]byte, error){
		evidenceOwn: lookUpOwn, evidenceVariant: lookUpVariant, evidenceService: lookUpService, evidenceAttempt: lookUpAttempt,
	})
}

// combineLookups returns the lookup of a keyEvidence. An element of lookups may be nil.
func combineLookups(lookups [evidenceCount]func(kv.Reader) ([]byte, error)) func(kv.Reader) ([]byte, error) {
	return func(reader kv.Reader) (encoded []byte, err error) {
		encoded = slices.Clone(evidenceListPrefix)
		for _, lookUp := range lookups {
			var evidence []byte
			if lookUp != nil {
				if evidence, err = lookUp(reader); err != nil {
					return nil, err
				}
			}
			encoded = wire.AppendBytes(encoded, evidence)
		}
		return encoded, nil
	}
}
