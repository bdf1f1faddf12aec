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

// queryRequestStatus visits the IDs of the key in the order in which a write would.
func (r *Reader) queryRequestStatus(request *sunreachv1.GetRequestStatusRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	player, failure := r.parseOwnPlayer(request.GetPlayer())
	if failure != nil {
		return failure, nil
	}
	formatter, key := r.getFormatter(), request.GetIdempotencyKey()
	ids := []command.KeyID{command.NewKeyID(player, key)}
	if canonical := command.NewCanonicalKeyID(player, key); canonical != (command.KeyID{}) {
		ids = append(ids, canonical)
	}
	spellingCount := len(ids)
	ids = append(ids, ids[spellingCount-1].GetServiceID())
	lookups, needsDisk := make([]keyLookup, len(ids)), false
	for index, id := range ids {
		lookup := &lookups[index]
		lookup.record, lookup.status, lookup.findOnDisk = r.Keys.Find(id)
		needsDisk = needsDisk || lookup.findOnDisk != nil
	}
	query := func(reader kv.Reader) (response *sunreachv1.ReadResponse, err error) {
		for index, lookup := range lookups {
			if lookup.findOnDisk != nil {
				if lookup.record, lookup.status, err = lookup.findOnDisk(reader); err != nil {
					return nil, err
				}
			}
			isOtherSpelling := index < spellingCount-1 && (lookup.status == idempotency.StatusNew || lookup.record.IsAlias())
			if !isOtherSpelling && (!lookup.record.IsByPlayer || request.GetIncludePlayerWrites()) {
				return formatter.buildStatusResponse(key, lookup.record, lookup.status), nil
			}
		}
		return formatter.buildStatusResponse(key, idempotency.Record{}, idempotency.StatusNew), nil
	}
	if needsDisk {
		return nil, query
	}
	response, _ := query(nil) // Only the disk can fail.
	return response, nil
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
