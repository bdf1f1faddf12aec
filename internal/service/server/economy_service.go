package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// economyService adapts the unary RPCs to Server.Write and Server.Read.
type economyService struct {
	sunreachv1.UnsafeEconomyServiceServer
	server *Server
}

func (e *economyService) Write(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	for _, header := range metadata.ValueFromIncomingContext(ctx, idempotencyKeyHeader) {
		var failure *protocol.Error
		if ctx, failure = applyKeyHeader(ctx, request, header); failure != nil {
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome(failure.Code.Outcome()), Error: failure.BuildDetail()}, nil
		}
	}
	return e.server.Write(ctx, request)
}

func (e *economyService) GetPlayer(ctx context.Context, request *sunreachv1.GetPlayerRequest) (*sunreachv1.Player, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: request}})
	return response.GetPlayer(), err
}

func (e *economyService) GetListing(ctx context.Context, request *sunreachv1.GetListingRequest) (*sunreachv1.Listing, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: request}})
	if listing := response.GetListing(); listing != nil {
		listing.ConsistencyToken = response.GetConsistencyToken()
	}
	return response.GetListing(), err
}

func (e *economyService) GetDrop(ctx context.Context, request *sunreachv1.GetDropRequest) (*sunreachv1.Drop, error) {
	return e.server.readVisibleDrop(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: request}})
}

func (e *economyService) ListDrops(ctx context.Context, request *sunreachv1.ListDropsRequest) (*sunreachv1.DropPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: request}})
	return response.GetDropPage(), err
}

func (e *economyService) ListDrawEntries(ctx context.Context, request *sunreachv1.ListDrawEntriesRequest) (*sunreachv1.DrawEntryPage, error) {
	// A later page is read from a shard that does not know whether the creator has announced the drop.
	if request.GetPageToken() != "" {
		if err := e.server.checkDropVisibility(ctx, request.GetDropId()); err != nil {
			return nil, err
		}
	}
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrawEntries{ListDrawEntries: request}})
	return response.GetDrawEntryPage(), err
}

func (e *economyService) ListDropWinners(ctx context.Context, request *sunreachv1.ListDropWinnersRequest) (*sunreachv1.DropWinnerPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDropWinners{ListDropWinners: request}})
	return response.GetDropWinnerPage(), err
}

func (e *economyService) GetRequestStatus(ctx context.Context, request *sunreachv1.GetRequestStatusRequest) (*sunreachv1.WriteResponse, error) {
	if principal := auth.FromContext(ctx); principal.Role == auth.RolePlayer {
		if err := e.server.checkOwnErasure(ctx, principal.Subject); err != nil {
			return nil, err
		}
		request.IncludePlayerWrites = true
	}
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{GetRequestStatus: request}})
	return response.GetRequestStatus(), err
}

func (e *economyService) GetTrade(ctx context.Context, request *sunreachv1.GetTradeRequest) (*sunreachv1.Trade, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetTrade{GetTrade: request}})
	principal := auth.FromContext(ctx)
	isParty := func(side *sunreachv1.TradeSide) bool { return side.GetPlayer() == principal.Subject }
	if err == nil && principal.Role == auth.RolePlayer && !slices.ContainsFunc(response.GetTrade().GetSides(), isParty) {
		return nil, protocol.NewErrorf(command.CodePermissionDenied, "player=%q is not a party to trade_id=%d", principal.Subject, request.GetTradeId())
	}
	return response.GetTrade(), err
}

func (e *economyService) ListPlayerListings(ctx context.Context, request *sunreachv1.ListPlayerListingsRequest) (*sunreachv1.ListingPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerListings{ListPlayerListings: request}})
	return response.GetListingPage(), err
}

func (e *economyService) ListPlayerBids(ctx context.Context, request *sunreachv1.ListPlayerBidsRequest) (*sunreachv1.BidPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerBids{ListPlayerBids: request}})
	return response.GetBidPage(), err
}

func (e *economyService) IssuePlayerToken(ctx context.Context, request *sunreachv1.IssuePlayerTokenRequest) (*sunreachv1.PlayerToken, error) {
	if err := knownTokenRequestFields.CheckMessage(grpccodec.AppendMessage(nil, request)); err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	layout := e.server.config.Backend.GetWorld().Regions
	player, err := layout.ParsePlayer(request.GetPlayer())
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "player=%.400v", err).WithCause(err)
	}
	scope, err := auth.NewScope(auth.RolePlayer, request.GetOperations(), request.GetReadOnly())
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	lifetime := cmp.Or(time.Duration(request.GetLifetimeSeconds())*time.Second, time.Hour)
	token, expiresAt, err := auth.FromContext(ctx).IssuePlayerToken(layout.FormatPlayer(player), scope, lifetime)
	if errors.Is(err, auth.ErrTimeUnconfirmed) {
		return nil, convertTokenError(err)
	}
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "lifetime_seconds=%d: %v", request.GetLifetimeSeconds(), err)
	}
	return &sunreachv1.PlayerToken{Token: token, ExpiresAt: expiresAt.UnixMicro(), Scoped: scope != ""}, nil
}

func (e *economyService) GetRoutes(ctx context.Context, _ *sunreachv1.GetRoutesRequest) (*sunreachv1.Routes, error) {
	if e.server.canDateKeys() {
		grpccodec.SetCellTime(ctx, e.server.getCellTime())
	}
	backend := e.server.config.Backend
	world := backend.GetWorld()
	routes := &sunreachv1.Routes{TopologyVersion: world.Version, NodeId: uint32(e.server.config.Node), ClusterVersion: uint32(world.GetClusterVersion())}
	routes.Impaired = e.server.isImpaired()
	indexNodes, partitionNodes := make([][]topology.NodeID, len(world.Regions)), make([][]topology.NodeID, len(world.Regions))
	for id, region := range world.Regions {
		indexNodes[id], partitionNodes[id] = routing.ListIndexNodes(world, topology.RegionID(id)), routing.ListPartitionNodes(world, topology.RegionID(id))
		routes.Regions = append(routes.Regions, &sunreachv1.RegionRoute{Name: region.Name, ShardCount: uint32(region.ShardCount), Added: region.IsAdded})
	}
	for _, cell := range world.Cells {
		region := routes.GetRegions()[cell.Region]
		for _, node := range cell.Nodes {
			region.Nodes = append(region.Nodes, &sunreachv1.NodeRoute{
				NodeId: uint32(node.ID), Name: node.Name, GrpcAddress: node.GRPCAddress, HttpAddress: node.HTTPAddress,
				IsIndexNode: slices.Contains(indexNodes[cell.Region], node.ID), IndexPartition: uint32(1 + slices.Index(partitionNodes[cell.Region], node.ID)),
			})
		}
		for _, id := range cell.Shards {
			if leader := backend.GetLeader(id); leader != 0 {
				routes.Leaders = append(routes.Leaders, newShardRoute(id, leader))
			}
		}
	}
	return routes, nil
}

func newShardRoute(id topology.ShardID, leader topology.NodeID) *sunreachv1.ShardRoute {
	return &sunreachv1.ShardRoute{Shard: uint32(id), NodeId: uint32(leader)}
}
