package queries

import (
	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// dropPhasesField is the unknown field of a ReadRequest from BuildDropPhasesRequest. Like inheritanceField, no client can send it.
const dropPhasesField protowire.Number = 1001

// BuildDropPhasesRequest returns a read that only nodes send, from format.Version5. Its response is a DropPage
// with those of ids that have had a control on the shard. Each has only drop_id, control_version and the shard's phase.
func BuildDropPhasesRequest(ids ...uint64) *sunreachv1.ReadRequest {
	request := new(sunreachv1.ReadRequest)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, dropPhasesField, protowire.BytesType), records.AppendIntegers(nil, ids...)))
	return request
}

// ParseDropPhasesRequest returns the ids of BuildDropPhasesRequest, or nil for any other request.
func ParseDropPhasesRequest(request *sunreachv1.ReadRequest) (ids []uint64) {
	_, encoded, _ := grpccodec.CutField(request.ProtoReflect().GetUnknown(), dropPhasesField)
	for decoder := wire.NewDecoder(encoded); decoder.Len() > 0; {
		if ids = append(ids, decoder.ReadUvarint()); decoder.Err() != nil {
			return nil
		}
	}
	return ids
}

func (r *Reader) queryDropPhases(ids []uint64) *sunreachv1.ReadResponse {
	page := &sunreachv1.DropPage{}
	for _, id := range ids {
		if source := r.Drops.Find(id); source != nil && (source.GetControlVersion() != 0 || source.Phase != drop.PhaseActive) {
			view := &sunreachv1.Drop{DropId: id, ControlVersion: int64(source.GetControlVersion())}
			setShardPhase(view, source)
			page.Drops = append(page.Drops, view)
		}
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: page}}
}

func setShardPhase(view *sunreachv1.Drop, source *drop.Drop) {
	view.ShardPhase, view.ShardPhaseChangedAt = 1+uint32(source.Phase), int64(source.GetPhaseTimestamp())
}
