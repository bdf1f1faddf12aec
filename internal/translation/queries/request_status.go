package queries

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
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
	reader                            kv.Reader
	err                               error
}

func (r *Reader) queryRequestStatus(request *sunreachv1.GetRequestStatusRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	player, failure := r.parseOwnPlayer(request.GetPlayer())
	if failure != nil {
		return failure, nil
	}
	formatter, key := r.getFormatter(), request.GetIdempotencyKey()
	lookups := statusLookup{spelledID: command.NewKeyID(player, key), canonicalID: command.NewCanonicalKeyID(player, key), byID: map[command.KeyID]keyLookup{}}
	lookups.variantID = command.NewVariantKeyID(player, key)
	needsDisk := false
	for _, spelling := range [...]command.KeyID{lookups.spelledID, lookups.canonicalID, lookups.variantID} {
		if spelling == (command.KeyID{}) {
			continue
		}
		for _, id := range [...]command.KeyID{spelling, spelling.GetServiceID()} {
			var lookup keyLookup
			lookup.record, lookup.status, lookup.findOnDisk = r.Keys.Find(id)
			lookups.byID[id], needsDisk = lookup, needsDisk || lookup.findOnDisk != nil
		}
	}
	query := func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		lookups.reader = reader
		found := lookups.findAnswer(request.GetIncludePlayerWrites())
		switch {
		case lookups.err != nil:
			return nil, lookups.err
		case found.record.IsByPlayer && !request.GetIncludePlayerWrites():
			notFound := command.NewResult(command.CodeKeyNotFound)
			notFound.MarkPlayerWrite()
			return &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&notFound, formatter.Layout, formatter.Catalog)}, nil
		}
		return formatter.buildStatusResponse(key, found.record, found.status), nil
	}
	if needsDisk {
		return nil, query
	}
	response, _ := query(nil) // Only the disk can fail.
	return response, nil
}

// findID returns the completed lookup of id, which has idempotency.StatusNew for an absent spelling.
func (s *statusLookup) findID(id command.KeyID) keyLookup {
	lookup := s.byID[id]
	if lookup.findOnDisk != nil && s.err == nil {
		lookup.record, lookup.status, s.err = lookup.findOnDisk(s.reader)
	}
	return lookup
}

// findAnswer visits the IDs of the key in the order in which abandon_key would.
// Without includesPlayer, it returns a player's record only if the key has no service's.
func (s *statusLookup) findAnswer(includesPlayer bool) keyLookup {
	id := s.spelledID
	found := s.findID(id)
	if s.canonicalID != (command.KeyID{}) && (found.status == idempotency.StatusNew || found.record.IsAlias()) {
		id, found = s.canonicalID, s.findID(s.canonicalID)
	}
	switch {
	case found.status == idempotency.StatusNew:
		if variant := s.findID(s.variantID); variant.status.HasRecord() && variant.record.IsFromVersion1() {
			return variant
		}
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
