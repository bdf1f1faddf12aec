package derived

import (
	"cmp"
	"context"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// SearchListings answers a search. The page's listings may be encoded: they
// appear when the page is marshaled.
func (s *Service) SearchListings(ctx context.Context, request *sunreachv1.SearchListingsRequest) *sunreachv1.ReadResponse {
	return s.answerQuery(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: request}})
}

// GetPriceHistory answers a price history query.
func (s *Service) GetPriceHistory(ctx context.Context, request *sunreachv1.GetPriceHistoryRequest) *sunreachv1.ReadResponse {
	return s.answerQuery(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPriceHistory{GetPriceHistory: request}})
}

// GetLeaderboard answers a leaderboard query.
func (s *Service) GetLeaderboard(ctx context.Context, request *sunreachv1.GetLeaderboardRequest) *sunreachv1.ReadResponse {
	return s.answerQuery(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetLeaderboard{GetLeaderboard: request}})
}

// answerQuery prefers a complete and current index, here or on a peer, to any other.
// The Go client avoids a node whose response is relayed.
func (s *Service) answerQuery(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	s.queryCount.Add(1)
	if refusal := s.checkVersion(request); refusal != nil {
		return refusal
	}
	current, required := s.role.Load(), s.findRequirement(request)
	var response *sunreachv1.ReadResponse
	if s.isIndexComplete() {
		if peer := s.waitForIndex(ctx, &required, relayToBetterPeer); peer != nil {
			response = current.relayQueryToPeer(ctx, peer, request)
		}
	} else if response = current.relayQuery(ctx, request, methodReadComplete); response == nil && s.hasIndex() {
		s.waitForIndex(ctx, &required, ignorePeers)
	} else if response == nil {
		if response = current.relayQuery(ctx, request, methodReadPartial); response == nil {
			return buildFailure(errNoPeerAnswered)
		}
	}
	if response == nil {
		return s.readLocally(ctx, request)
	}
	if failure := response.GetError(); failure != nil && protocol.FindCode(failure.GetCode()).Outcome() == command.OutcomeError {
		// The peer's catalog may be behind, and the server confirms only this node's.
		translator := s.newTranslator()
		response = s.buildValidationFailure(cmp.Or(translator.ValidateIndexQuery(request), errPeerCatalogDiffers), translator.Layout)
	}
	s.addUnreachableRegions(response, required.regions)
	response.Relayed = true
	return response
}

// addUnreachableRegions names in a peer's response those of regions that this node cannot reach. A peer of cluster version 3 names none.
func (s *Service) addUnreachableRegions(response *sunreachv1.ReadResponse, regions topology.RegionSet) {
	unreachable := s.backend.GetUnreachableRegions() & regions
	if page := response.GetListingPage(); page != nil {
		page.StaleRegions = s.addRegionNames(page.GetStaleRegions(), unreachable)
	} else if history := response.GetPriceHistory(); history != nil {
		history.StaleRegions = s.addRegionNames(history.GetStaleRegions(), unreachable)
	}
}

var errNoPeerAnswered = protocol.NewErrorf(command.CodeUnavailable, "none of the node's index nodes has answered")

var errSearchesOverloaded = protocol.NewErrorf(command.CodeOverloaded, "the node with the index has no free processor for the search")

var errNoLongerIndexNode = protocol.NewErrorf(command.CodeUnavailable, "the node is no longer an index node")

var errPeerCatalogDiffers = protocol.NewErrorf(command.CodeUnavailable, "the query is valid on this node, but not on its index node, whose catalog may be outdated")

// readLocally answers from the local index as it is, except that a leaderboard waits for its token.
func (s *Service) readLocally(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	switch query := request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_SearchListings:
		defer scheduler.AddCPUTime(ctx, time.Now())
		return s.readListings(ctx, query.SearchListings)
	case *sunreachv1.ReadRequest_GetPriceHistory:
		defer scheduler.AddCPUTime(ctx, time.Now())
		return s.readPriceHistory(query.GetPriceHistory)
	case *sunreachv1.ReadRequest_GetLeaderboard:
		return s.readLeaderboard(ctx, query.GetLeaderboard)
	default:
		return protocol.BuildReadError(command.CodeInvalidArgument, "query of type %T is not on derived data", query)
	}
}
