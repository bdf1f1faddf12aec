package procedures

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

// attemptWrite sends request once to a node of its player's region, without a wait for a pending result.
func (w *marketWorld) attemptWrite(request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	connection, err := w.running.GetAdmin().GetConnection(w.running.GetWorld().ListRegionNodes(w.getPlayerShard(request.Player).Region())[0].GRPCAddress)
	w.requireNoError(err)
	request = proto.CloneOf(request)
	request.WaitMs = new(uint32(0))
	return sunreachv1.NewEconomyServiceClient(connection).Write(w.ctx, request)
}

func TestFinalizationAnnouncesAMoveThatIsPendingBehindACut(t *testing.T) {
	t.Parallel()
	w := startMarketWorldAt(t, format.Version4)
	operator, world := w.running.GetAdmin(), w.running.GetWorld()
	var mint, move *sunreachv1.WriteRequest
	// A move that follows the detection of the cut is refused, so the setup may need several players.
	account := 0
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		w.setCut(false)
		account++
		mint = w.buildWrite(fmt.Sprint("europe:", account), `mint {reason: "store" amounts {asset: "gems" quantity: 10}}`)
		move = w.buildWrite(mint.Player, `move_player {new_player: "oceania:%d"}`, account)
		w.executeWrite(mint)
		w.requireNoError(admin.PollUntil(w.ctx, func() error { return operator.GetBriefStatus(w.ctx, world).CheckFinalizable(format.Latest) }))
		w.setCut(true)
		if response, err := w.attemptWrite(move); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_PENDING {
			return errors.Join(err, fmt.Errorf("the move has the response {%v}, expected pending", response))
		}
		return nil
	}))

	// This is a run that has passed its checks before the detection of the cut, and is interrupted in its second phase.
	request := &sunreachv1.ClusterVersionRequest{ClusterVersion: uint32(format.Latest)}
	var service sunreachv1.AdminServiceClient
	for _, node := range world.ListNodes() {
		var err error
		service, err = operator.GetService(node.GRPCAddress)
		w.requireNoError(err)
		_, err = service.PromiseClusterVersion(w.ctx, request)
		w.requireNoError(err)
	}
	_, err := service.RaiseClusterVersion(w.ctx, request)
	w.requireNoError(err)
	w.requireNoError(admin.PollUntil(w.ctx, func() error { return operator.FinalizeUpgrade(w.ctx, format.Latest, func(string) {}) }))

	mint.Player = move.GetMovePlayer().GetNewPlayer()
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		response, err := w.attemptWrite(mint)
		if response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
			t.Fatal("the mint has executed again under the new ID")
		}
		if response.GetError().GetCode() != "region_unreachable" {
			return errors.Join(err, fmt.Errorf("the retry has the response {%v}, expected region_unreachable", response))
		}
		return nil
	}))
	// The region still creates other players.
	w.requireWrite("", "oceania:9000", `mint {reason: "store" amounts {asset: "gems" quantity: 1}}`)
	w.setCut(false)
	w.requireEqual("code of the move", w.executeWrite(move).GetError().GetCode(), "")
	w.requireEqual("code of the retry", w.executeWrite(mint).GetError().GetCode(), "")
	w.waitForAssets(mint.Player, "gems=10")
}
