package admin

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxConcurrentAnnouncementCount bounds the calls of announceMoves.
const maxConcurrentAnnouncementCount = 64

// PendingMove has the two IDs of a sunreachv1.PendingMove.
type PendingMove struct{ Player, NewPlayer string }

// ListUnannouncedMoves returns the set of the moves that any replica reports as pending since its upgrade.
func (s *WorldStatus) ListUnannouncedMoves() map[PendingMove]bool {
	moves := map[PendingMove]bool{}
	for _, node := range s.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			for _, move := range replica.UnannouncedMoves {
				moves[PendingMove{move.Player, move.NewPlayer}] = true
			}
		}
	}
	return moves
}

// announceMoves passes only if each unannounced move of status now has an announcement. Repeating one has no effect.
func (c *Client) announceMoves(ctx context.Context, status *WorldStatus) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAnnouncementCount)
	for move := range status.ListUnannouncedMoves() {
		calls.Go(func() error {
			if err := c.announceMove(ctx, status, move); err != nil {
				return fmt.Errorf("the pending move of player %s to %s is not announced: %w", move.Player, move.NewPlayer, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// announceMove calls the leader of the new ID's shard, because another node may be cut off from it.
func (c *Client) announceMove(ctx context.Context, status *WorldStatus, move PendingMove) error {
	successor, err := status.World.Regions.ParsePlayer(move.NewPlayer)
	if err != nil {
		return err
	}
	shard := status.World.Regions.GetShardMap().GetPlayerShard(successor)
	leaderIndex := slices.IndexFunc(status.Nodes, func(node NodeReport) bool {
		return slices.ContainsFunc(node.Status.GetReplicas(), func(replica *sunreachv1.ReplicaStatus) bool {
			return topology.ShardID(replica.Shard) == shard && replica.State == StateLeader
		})
	})
	if leaderIndex < 0 {
		return fmt.Errorf("shard %s has no leader that answers", status.World.Regions.FormatShard(shard))
	}
	request := &sunreachv1.AnnounceMoveRequest{Move: &sunreachv1.PendingMove{Player: move.Player, NewPlayer: move.NewPlayer}}
	_, errs := callNodes(ctx, c, []string{status.Nodes[leaderIndex].GRPCAddress},
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.AnnounceMoveResponse, error) {
			return service.AnnounceMove(ctx, request)
		})
	return errs[0]
}
