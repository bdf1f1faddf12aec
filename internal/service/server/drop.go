package server

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/dropquery"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func (s *Server) registerDropReads() {
	drops := &dropquery.Reader{Node: dropquery.Node{
		ReadShard: s.readShard, GetCellTime: s.getCellTime, GetWorld: func() *topology.World { return s.config.Backend.GetWorld() },
		IsTimeConfirmed: func() bool { return s.config.Verifier == nil || s.config.Verifier.IsTimeConfirmed() },
	}}
	s.regionDrops, s.nodeDrops = s.newSharedReader(dropRefreshInterval, drops.ReadDrop), s.newSharedReader(dropRefreshInterval, s.readRegionDrop)
	s.surveyPhases = drops.SurveyPhases
	drops.ReadRegionDrop, drops.SurveyRegion, drops.ReadNodeDrop = s.readRegionDrop, s.readRegionDrop, s.nodeDrops.waitForRead
	s.RegisterReadHandler((*sunreachv1.ReadRequest_GetDrop)(nil), ReadHandler{
		Start:         s.nodeDrops.startRead,
		playerHandler: &ReadHandler{Start: s.newSharedReader(dropRefreshInterval, drops.ReadDropForPlayer).startRead},
	})

	s.RegisterReadHandler((*sunreachv1.ReadRequest_ListDrops)(nil), ReadHandler{
		Read: s.newWorldReader(func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			// The regions know which drops exist, and their creators know their progress.
			return s.readInOwnRegion(func(world *topology.World, region topology.RegionID) (*sunreachv1.ReadResponse, error) {
				return drops.ReadPage(ctx, world.Regions, region, request)
			})
		}),
	})
	s.RegisterReadHandler((*sunreachv1.ReadRequest_ListDrawEntries)(nil), ReadHandler{
		Accepts: func(request *sunreachv1.ReadRequest) bool { return request.GetListDrawEntries().GetPageToken() == "" },
		Read:    drops.ReadFirstEntryPageForService,

		playerHandler: &ReadHandler{Read: drops.ReadFirstEntryPage},
	})
	s.RegisterReadHandler((*sunreachv1.ReadRequest_ListDropWinners)(nil), ReadHandler{Read: s.newWorldReader(drops.ReadWinnerPage)})
}

// readRegionDrop is dropquery.Node.ReadRegionDrop and SurveyRegion.
func (s *Server) readRegionDrop(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	if s.market != nil {
		if response := s.market.RelayDropRead(ctx, request); response != nil {
			return response, nil
		}
	}
	return s.readDropForRegion(ctx, request)
}

// readDropForRegion answers a get_drop, or a survey of phases, from the shards.
func (s *Server) readDropForRegion(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	if request.GetGetDrop() == nil {
		return s.surveyPhases(ctx, request)
	}
	return s.regionDrops.waitForRead(ctx, request)
}

// readVisibleDrop executes a get_drop or watch_drop. For a player, an unannounced drop does not exist.
func (s *Server) readVisibleDrop(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.Drop, error) {
	response, err := s.Read(ctx, request)
	if drop := response.GetDrop(); drop.GetUnannounced() && auth.FromContext(ctx).Role == auth.RolePlayer {
		return nil, newStatusError(protocol.NewDropNotFoundError(drop.GetDropId()).BuildDetail())
	}
	return response.GetDrop(), err
}

// checkDropVisibility fails for a player token, as for an unused ID, unless the drop has been announced.
func (s *Server) checkDropVisibility(ctx context.Context, id uint64) error {
	if auth.FromContext(ctx).Role != auth.RolePlayer {
		return nil
	}
	if _, isAnnounced := s.announcedDrops.Load(id); !isAnnounced {
		query := &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}
		if _, err := s.readVisibleDrop(ctx, &sunreachv1.ReadRequest{Query: query}); err != nil {
			return err
		}
		s.announcedDrops.Store(id, nil)
	}
	return nil
}

// watchVisibleDrop does not let a player's watch reach an unannounced drop, whose latency would show that it exists.
func (s *Server) watchVisibleDrop(ctx context.Context, request *sunreachv1.WatchRequest) (*sunreachv1.Drop, error) {
	if err := s.checkDropVisibility(ctx, request.GetId()); err != nil {
		return nil, err
	}
	return s.readVisibleDrop(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: request}})
}

// readInOwnRegion returns the result of read, or a refusal if the node has been removed.
func (s *Server) readInOwnRegion(read func(*topology.World, topology.RegionID) (*sunreachv1.ReadResponse, error)) (*sunreachv1.ReadResponse, error) {
	world := s.config.Backend.GetWorld()
	_, cell := world.FindNode(s.config.Node)
	if cell == nil {
		return protocol.BuildReadError(command.CodeUnavailable, "node=%d has been removed from the world", s.config.Node), nil
	}
	return read(world, cell.Region)
}

// checkAnnouncement refuses a drop that players would see before its opening although request does not say so. Released binaries accept such a drop.
func (s *Server) checkAnnouncement(request *sunreachv1.CreateDrop) *protocol.Error {
	if request.GetOpensAt() == 0 || request.GetAnnouncesAt() != 0 || request.GetAnnouncesNow() || request.GetOpensAt() <= s.getCellTime().UnixMicro() {
		return nil
	}
	failure := protocol.NewErrorf(command.CodeInvalidArgument,
		"create_drop.opens_at=%d is in the future, so the request needs announces_at, the time from which players can see the drop, or announces_now", request.GetOpensAt())
	failure.SparesRetry = true
	return failure
}
