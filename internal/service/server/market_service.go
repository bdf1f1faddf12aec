package server

import (
	"cmp"
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Market answers the queries on derived data. Failures are in ReadResponse.Error.
// A search may return its listings encoded, as the page's unknown fields.
type Market interface {
	// AnswerSearches is the ReadHandler.ReadBatch of search_listings.
	AnswerSearches(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver)
	SearchListings(ctx context.Context, request *sunreachv1.SearchListingsRequest) *sunreachv1.ReadResponse
	GetPriceHistory(ctx context.Context, request *sunreachv1.GetPriceHistoryRequest) *sunreachv1.ReadResponse
	GetLeaderboard(ctx context.Context, request *sunreachv1.GetLeaderboardRequest) *sunreachv1.ReadResponse
	// StartWatch is the ReadHandler.Start of watch_listing and watch_drop.
	StartWatch(request *sunreachv1.ReadRequest, admitter scheduler.Admitter, isCancelled func() bool, answer func(*sunreachv1.ReadResponse))
	// SetDropReaders gives the Market two functions that answer a get_drop with a shared response, before the first query.
	// readForNode serves watch_drop. readForRegion serves another node's RelayDropRead, and returns nil during a drain.
	SetDropReaders(readForNode, readForRegion func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse)
	// RelayDropRead returns the answer of the region's reader of a drop, or of a survey of phases, or nil if this node must read the shards.
	RelayDropRead(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse
}

// RegisterMarket serves market's queries on every interface.
func (s *Server) RegisterMarket(market Market) {
	s.market = market
	market.SetDropReaders(func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		response, _ := s.nodeDrops.waitForRead(s.serving, request)
		return cmp.Or(response, &sunreachv1.ReadResponse{Error: describeError(errDraining)})
	}, func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		response, _ := s.readDropForRegion(s.serving, request)
		return response
	})
	search := newMarketHandler((*sunreachv1.ReadRequest).GetSearchListings, market.SearchListings)
	search.ReadBatch = market.AnswerSearches
	s.RegisterReadHandler((*sunreachv1.ReadRequest_SearchListings)(nil), search)
	s.RegisterReadHandler((*sunreachv1.ReadRequest_GetPriceHistory)(nil), newMarketHandler((*sunreachv1.ReadRequest).GetGetPriceHistory, market.GetPriceHistory))
	s.RegisterReadHandler((*sunreachv1.ReadRequest_GetLeaderboard)(nil), newMarketHandler((*sunreachv1.ReadRequest).GetGetLeaderboard, market.GetLeaderboard))
	s.RegisterReadHandler((*sunreachv1.ReadRequest_WatchListing)(nil), ReadHandler{Start: market.StartWatch})
	s.RegisterReadHandler((*sunreachv1.ReadRequest_WatchDrop)(nil), ReadHandler{Start: market.StartWatch})
	sunreachv1.RegisterMarketServiceServer(s, &marketService{server: s})
	RegisterHTTPRoutes(s, sunreachv1.RegisterMarketServiceHandlerClient, sunreachv1.NewMarketServiceClient)
}

func newMarketHandler[Query any](getQuery func(*sunreachv1.ReadRequest) Query, answer func(context.Context, Query) *sunreachv1.ReadResponse) ReadHandler {
	return ReadHandler{Read: func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		response := answer(ctx, getQuery(request))
		// A wait that was cut short, as by a drain, is retried instead of answered partially.
		return response, ctx.Err()
	}}
}

// marketService adapts the unary RPCs to Server.Read.
type marketService struct {
	sunreachv1.UnsafeMarketServiceServer
	server *Server
}

func (m *marketService) SearchListings(ctx context.Context, request *sunreachv1.SearchListingsRequest) (*sunreachv1.ListingPage, error) {
	response, err := m.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: request}})
	if err == nil && auth.FromContext(ctx).Role == auth.RolePlayer {
		err = protocol.DecodeRows(response.GetListingPage()) // redactResponse reads the listings.
	}
	return response.GetListingPage(), err
}

func (m *marketService) GetPriceHistory(ctx context.Context, request *sunreachv1.GetPriceHistoryRequest) (*sunreachv1.PriceHistory, error) {
	response, err := m.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPriceHistory{GetPriceHistory: request}})
	return response.GetPriceHistory(), err
}

func (m *marketService) GetLeaderboard(ctx context.Context, request *sunreachv1.GetLeaderboardRequest) (*sunreachv1.Leaderboard, error) {
	response, err := m.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetLeaderboard{GetLeaderboard: request}})
	return response.GetLeaderboard(), err
}

func (m *marketService) WatchListing(ctx context.Context, request *sunreachv1.WatchRequest) (*sunreachv1.Listing, error) {
	response, err := m.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: request}})
	return response.GetListing(), err
}

func (m *marketService) WatchDrop(ctx context.Context, request *sunreachv1.WatchRequest) (*sunreachv1.Drop, error) {
	return m.server.watchVisibleDrop(ctx, request)
}
