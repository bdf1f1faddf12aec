package queries

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/account"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// keyLookup is the result of idempotency.Table.Find.
type keyLookup struct {
	record     idempotency.Record
	status     idempotency.Status
	findOnDisk func(kv.Reader) (idempotency.Record, idempotency.Status, error)
}

// statusLookup has the lookups of every ID that a key's write can be recorded under.
type statusLookup struct {
	spelledID, canonicalID, variantID command.KeyID
	byID                              map[command.KeyID]keyLookup
	needsDisk                         bool
	// closure is the result of account.Module.CheckSuccessor.
	closure command.Result
	// inherited is nil, or has the records of the player's earlier IDs.
	inherited *inheritance.Inheritance
	reader    kv.Reader
	err       error
}

func (r *Reader) queryRequestStatus(request *sunreachv1.GetRequestStatusRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	player, failure := r.parseOwnPlayer(request.GetPlayer())
	if failure != nil {
		return failure, nil
	}
	return r.queryKeyStatus(player, request.GetIdempotencyKey(), request.GetIncludePlayerWrites(), nil)
}

// queryKeyStatus answers with command.CodeNeedsKeyProbe if inherited is nil and an earlier ID may have the answer.
func (r *Reader) queryKeyStatus(player topology.PlayerID, key string, includesPlayer bool, inherited *inheritance.Inheritance) (*sunreachv1.ReadResponse, DiskQuery) {
	formatter, lookups, refusal := r.getFormatter(), r.startStatusLookup(player, key), command.Passed
	if lookups.inherited = inherited; r.Accounts.MayInherit(player.Account) {
		refusal = r.Accounts.CheckInheritance(player.Account, lookups.spelledID, inherited, false)
	}
	laterIDsKnowKeys := !r.Superseded.ProbesKeysInSequence
	return finishQuery(lookups.needsDisk, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		lookups.reader = reader
		found, failure := lookups.findAnswer(includesPlayer), command.NewResult(command.CodeKeyNotFound)
		isAnsweredLocally := found.status.HasRecord() && account.IsConclusive(&found.record) && (found.record.IsByPlayer || !includesPlayer)
		switch {
		case lookups.err != nil:
			return nil, lookups.err
		case refusal.Code != 0 && !isAnsweredLocally:
			failure = refusal
		case lookups.closure.Code != 0 && (!found.status.HasRecord() || found.record.IsByPlayer && (!includesPlayer || found.record.IsRejected() && laterIDsKnowKeys)):
			failure = lookups.closure // The write may have executed under a later ID.
		case found.record.IsByPlayer && !includesPlayer:
			failure.MarkPlayerWrite()
		default:
			return formatter.buildStatusResponse(key, found.record, found.status), nil
		}
		return &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&failure, formatter.Layout, formatter.Catalog)}, nil
	})
}

func (r *Reader) startStatusLookup(player topology.PlayerID, key string) *statusLookup {
	lookups := &statusLookup{spelledID: command.NewKeyID(player, key), canonicalID: command.NewCanonicalKeyID(player, key), byID: map[command.KeyID]keyLookup{}}
	lookups.variantID = command.NewVariantKeyID(player, key)
	lookups.closure = r.Accounts.CheckSuccessor(player.Account)
	for _, spelling := range [...]command.KeyID{lookups.spelledID, lookups.canonicalID, lookups.variantID} {
		if spelling == (command.KeyID{}) {
			continue
		}
		for _, id := range [...]command.KeyID{spelling, spelling.GetServiceID()} {
			var lookup keyLookup
			lookup.record, lookup.status, lookup.findOnDisk = r.Keys.Find(id)
			lookups.byID[id], lookups.needsDisk = lookup, lookups.needsDisk || lookup.findOnDisk != nil
		}
	}
	return lookups
}

// findID returns the completed lookup of id, which has idempotency.StatusNew for an absent spelling.
func (s *statusLookup) findID(id command.KeyID) keyLookup {
	lookup := s.byID[id]
	if lookup.findOnDisk != nil && s.err == nil {
		lookup.record, lookup.status, s.err = lookup.findOnDisk(s.reader)
	}
	if successor, _ := s.closure.GetNamedPlayer(); s.closure.Code == command.CodePlayerMoved {
		account.RestoreSuccessor(&lookup.record.Result, successor)
	}
	if s.inherited != nil {
		lookup.status = s.inherited.Override(id, &lookup.record, lookup.status)
	}
	return lookup
}

// findFirst returns the key's first record in any spelling, and the ID whose service ID belongs to it.
func (s *statusLookup) findFirst() (id command.KeyID, found keyLookup) {
	id, found = s.spelledID, s.findID(s.spelledID)
	if s.canonicalID != (command.KeyID{}) && (found.status == idempotency.StatusNew || found.record.IsAlias()) {
		id, found = s.canonicalID, s.findID(s.canonicalID)
	}
	if found.status == idempotency.StatusNew {
		if variant := s.findID(s.variantID); variant.status.HasRecord() && variant.record.IsFromVersion1() {
			return id, variant
		}
	}
	return id, found
}

func (s *statusLookup) findKey() inheritance.Key {
	id, first := s.findFirst()
	service := s.findID(id.GetServiceID())
	return inheritance.Key{First: inheritance.Slot{Record: first.record, Status: first.status}, Service: inheritance.Slot{Record: service.record, Status: service.status}}
}

// findAnswer visits the IDs of the key in the order in which abandon_key would.
// Without includesPlayer, it returns a player's record only if the key has no service's.
func (s *statusLookup) findAnswer(includesPlayer bool) keyLookup {
	id, found := s.findFirst()
	switch {
	case found.status == idempotency.StatusExpired, found.record.IsByPlayer && !includesPlayer:
		if service := s.findID(id.GetServiceID()); service.status != idempotency.StatusNew {
			return service
		}
	case found.record.IsByPlayer && found.record.IsRejected():
		if service := s.findID(id.GetServiceID()); service.status.HasRecord() && !service.record.IsRejected() {
			return service
		}
	}
	return found
}

func (f Formatter) buildStatusResponse(key string, record idempotency.Record, status idempotency.Status) *sunreachv1.ReadResponse {
	switch status {
	case idempotency.StatusPending, idempotency.StatusFinal:
		response := protocol.BuildWriteResponse(&record.Result, f.Layout, f.Catalog)
		return &sunreachv1.ReadResponse{
			ConsistencyToken: response.GetConsistencyToken(), Result: &sunreachv1.ReadResponse_RequestStatus{RequestStatus: response},
		}
	case idempotency.StatusExpired:
		return protocol.BuildReadError(command.CodeKeyExpired, "idempotency_key=%q is older than the retention", key)
	}
	return protocol.BuildReadError(command.CodeKeyNotFound, "no request is recorded under idempotency_key=%q", key)
}
