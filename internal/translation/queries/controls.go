package queries

import (
	"cmp"
	"errors"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/trail"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A shard's part of a page of the trail ends at either limit.
const (
	maxExaminedActionCount = 20_000
	maxActionPageSizeBytes = 128 << 10
)

// querySwitches returns the switches that have been set on this shard, as one region. The server merges the shards.
func (r *Reader) querySwitches() *sunreachv1.ReadResponse {
	region := &sunreachv1.RegionSwitches{}
	for _, setting := range r.Settings.ListSwitches() {
		state := &sunreachv1.SwitchState{Feature: sunreachv1.Feature(setting.Feature), Reason: setting.Reason, State: "off", ChangedAt: int64(setting.ChangedAt)}
		if setting.IsEnabled {
			state.State = "on"
		}
		region.Switches = append(region.Switches, state)
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Switches{Switches: &sunreachv1.Switches{Regions: []*sunreachv1.RegionSwitches{region}}}}
}

// queryOperatorActions returns this shard's part of a page of a validated request. Its
// token is the first position that it has not examined. The server merges the shards.
func (r *Reader) queryOperatorActions(request *sunreachv1.ListOperatorActionsRequest) DiskQuery {
	formatter, view := r.getFormatter(), r.Trail.GetView()
	first, _ := protocol.ParseTrailPosition(request.GetPageToken())
	player, _ := r.Layout.ParsePlayer(request.GetPlayer())
	return func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		page, pageSize := &sunreachv1.OperatorActionPage{}, int(cmp.Or(request.GetPageSize(), protocol.DefaultLedgerPageSize))
		var examinedCount, sizeBytes int
		var decodeErr error
		err := view.Scan(reader, first, func(action *trail.Action) bool {
			if examinedCount++; len(page.Actions) == pageSize || examinedCount > maxExaminedActionCount || sizeBytes > maxActionPageSizeBytes {
				page.NextPageToken = protocol.FormatTrailPosition(action.Position)
				return false
			}
			operation, caller := action.Result.Operation.String(), string(action.Caller)
			if cmp.Or(request.GetOperation(), operation) != operation || cmp.Or(request.GetCaller(), caller) != caller ||
				request.GetPlayer() != "" && player != action.Player {
				return true
			}
			built := &sunreachv1.OperatorAction{
				Id: protocol.FormatTrailPosition(action.Position), Timestamp: int64(action.Timestamp), Caller: caller,
				Player: formatter.Layout.FormatPlayer(action.Player), Operation: operation, Request: &sunreachv1.WriteRequest{},
				Response: protocol.BuildWriteResponse(&action.Result, formatter.Layout, formatter.Catalog),
			}
			decodeErr = built.GetRequest().UnmarshalVT(action.Request)
			page.Actions, sizeBytes = append(page.Actions, built), sizeBytes+len(action.Request)
			return decodeErr == nil
		})
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_OperatorActionPage{OperatorActionPage: page}}, errors.Join(err, decodeErr)
	}
}
