package dropquery

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// ReadFirstEntryPage answers a player's list_draw_entries without a page token.
func (r *Reader) ReadFirstEntryPage(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	return r.readFirstEntries(ctx, request, false)
}

// ReadFirstEntryPageForService is ReadFirstEntryPage for the tokens that may read an unannounced drop.
func (r *Reader) ReadFirstEntryPageForService(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	return r.readFirstEntries(ctx, request, true)
}

func (r *Reader) readFirstEntries(ctx context.Context, request *sunreachv1.ReadRequest, includesUnannounced bool) (*sunreachv1.ReadResponse, error) {
	id, schedule := request.GetListDrawEntries().GetDropId(), r.startScheduleCheck()
	creator := topology.GetObjectCreator(id)
	response, err := r.ReadShard(ctx, creator, request)
	if !isDropNotFound(response) {
		return response, err
	}
	view, err := r.ReadShard(ctx, creator, buildGetDropRequest(id))
	switch drop, refusal := view.GetDrop(), schedule.checkAbsence(id, view); {
	case refusal != nil:
		return refusal, nil
	case drop == nil:
		return view, err
	case !drop.GetUnannounced(): // The creator has announced it since the first read.
		return r.ReadShard(ctx, creator, request)
	case !includesUnannounced:
		return response, nil
	case len(drop.GetDraw().GetSeed()) == 0:
		return protocol.BuildDrawNotDecidedError(id), nil
	}
	// A draw that gets winners is announced, so this one had no entry.
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DrawEntryPage{DrawEntryPage: &sunreachv1.DrawEntryPage{}}}, nil
}
