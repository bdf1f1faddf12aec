package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// shardAnswerTimeout bounds the wait for a shard that is asked together with all others.
	shardAnswerTimeout     = 1500 * time.Millisecond
	maxActionPageSizeBytes = 1 << 20
)

// regionAnswers has the responses of one region's shards that had no error.
type regionAnswers struct {
	name         string
	responses    []*sunreachv1.ReadResponse
	isIncomplete bool
}

func (s *Server) registerControlReads() {
	s.RegisterReadHandler((*sunreachv1.ReadRequest_GetSwitches)(nil), s.newWorldReadHandler(sunreachv1.EconomyService_GetSwitches_FullMethodName, mergeSwitches))
	s.RegisterReadHandler((*sunreachv1.ReadRequest_ListOperatorActions)(nil),
		s.newWorldReadHandler(sunreachv1.EconomyService_ListOperatorActions_FullMethodName, mergeOperatorActions))
}

// newWorldReadHandler returns the handler of a query that every shard answers a part of.
func (s *Server) newWorldReadHandler(fullMethod string, merge func(*sunreachv1.ReadRequest, []regionAnswers) *sunreachv1.ReadResponse) ReadHandler {
	return ReadHandler{FullMethod: fullMethod, Read: s.newWorldReader(func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		world := s.config.Backend.GetWorld()
		shardContext, cancel := context.WithTimeout(ctx, shardAnswerTimeout)
		defer cancel()
		shards := world.Regions.ListShards()
		responses := make([]*sunreachv1.ReadResponse, len(shards))
		var group panics.WaitGroup
		for index, id := range shards {
			group.Go(func() { responses[index], _ = s.readShard(shardContext, id, request) }) // After an error, the response is nil.
		}
		group.Wait()
		regions := make([]regionAnswers, len(world.Regions))
		for index, id := range shards {
			region := &regions[id.Region()]
			if region.name = world.Regions[id.Region()].Name; responses[index].GetResult() == nil {
				region.isIncomplete = true
			} else {
				region.responses = append(region.responses, responses[index])
			}
		}
		return merge(request, regions), ctx.Err()
	})}
}

func mergeSwitches(request *sunreachv1.ReadRequest, regions []regionAnswers) *sunreachv1.ReadResponse {
	merged := &sunreachv1.Switches{}
	for _, region := range regions {
		built := &sunreachv1.RegionSwitches{Region: region.name, Unreachable: region.isIncomplete}
		if merged.Regions = append(merged.Regions, built); !region.isIncomplete {
			built.Switches = mergeRegionSwitches(region.responses, request.GetGetSwitches().GetIncludeEnabledReasons())
		}
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Switches{Switches: merged}}
}

func mergeRegionSwitches(responses []*sunreachv1.ReadResponse, includesEnabledReasons bool) (merged []*sunreachv1.SwitchState) {
	type switchKey struct {
		feature sunreachv1.Feature
		reason  string
	}
	changeTimes := map[switchKey]int64{{feature: sunreachv1.Feature_FEATURE_TRADING}: 0, {feature: sunreachv1.Feature_FEATURE_TRANSFERS}: 0}
	disabledCounts := map[switchKey]int{}
	for _, response := range responses {
		for _, shard := range response.GetSwitches().GetRegions() {
			for _, state := range shard.GetSwitches() {
				key := switchKey{state.GetFeature(), state.GetReason()}
				if changeTimes[key] = max(changeTimes[key], state.GetChangedAt()); state.GetState() == "off" {
					disabledCounts[key]++
				}
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(changeTimes), func(a, b switchKey) int {
		return cmp.Or(cmp.Compare(a.feature, b.feature), cmp.Compare(a.reason, b.reason))
	}) {
		state := cmp.Or(map[int]string{0: "on", len(responses): "off"}[disabledCounts[key]], "changing")
		if includesEnabledReasons || state != "on" || key.feature != sunreachv1.Feature_FEATURE_MINT_REASON {
			merged = append(merged, &sunreachv1.SwitchState{Feature: key.feature, Reason: key.reason, State: state, ChangedAt: changeTimes[key]})
		}
	}
	return merged
}

// mergeOperatorActions ends the page before the first position that any shard has not examined.
func mergeOperatorActions(request *sunreachv1.ReadRequest, regions []regionAnswers) *sunreachv1.ReadResponse {
	page := &sunreachv1.OperatorActionPage{}
	for _, region := range regions {
		if region.isIncomplete {
			page.MissingRegions = append(page.MissingRegions, region.name)
		}
		for _, response := range region.responses {
			part := response.GetOperatorActionPage()
			if page.Actions = append(page.Actions, part.GetActions()...); part.GetNextPageToken() != "" {
				page.NextPageToken = min(cmp.Or(page.GetNextPageToken(), part.GetNextPageToken()), part.GetNextPageToken())
			}
		}
	}
	slices.SortFunc(page.Actions, func(a, b *sunreachv1.OperatorAction) int { return cmp.Compare(a.GetId(), b.GetId()) })
	pageSize, sizeBytes := int(cmp.Or(request.GetListOperatorActions().GetPageSize(), protocol.DefaultLedgerPageSize)), 0
	for index, action := range page.GetActions() {
		if page.GetNextPageToken() != "" && action.GetId() >= page.GetNextPageToken() {
			page.Actions = page.Actions[:index]
			break
		}
		if index == pageSize || sizeBytes > maxActionPageSizeBytes {
			page.Actions, page.NextPageToken = page.Actions[:index], action.GetId()
			break
		}
		protocol.RepairText(action) // Earlier binaries stored each request as it was sent.
		sizeBytes += action.SizeVT()
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_OperatorActionPage{OperatorActionPage: page}}
}

func (e *economyService) GetSwitches(ctx context.Context, request *sunreachv1.GetSwitchesRequest) (*sunreachv1.Switches, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetSwitches{GetSwitches: request}})
	return response.GetSwitches(), err
}

func (e *economyService) ListOperatorActions(ctx context.Context, request *sunreachv1.ListOperatorActionsRequest) (*sunreachv1.OperatorActionPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListOperatorActions{ListOperatorActions: request}})
	return response.GetOperatorActionPage(), err
}
