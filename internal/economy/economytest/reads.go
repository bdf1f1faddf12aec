package economytest

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// SendQuery returns a leader's response to a valid ReadRequest in the text format.
func (w *World) SendQuery(format string, arguments ...any) *sunreachv1.ReadResponse {
	w.T.Helper()
	call := w.buildRead(format, arguments...)
	return w.sendShardQuery(call.Shard, call.Query)
}

func (w *World) sendShardQuery(id topology.ShardID, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	w.T.Helper()
	leader := &w.ByID[id].Leader
	finishRead := func(encoded []byte, response *sunreachv1.ReadResponse, readDisk queries.DiskQuery) *sunreachv1.ReadResponse {
		if readDisk != nil {
			var err error
			response, err = readDisk(leader.Store)
			RequireNoError(w.T, err)
		}
		decoded := new(sunreachv1.ReadResponse)
		RequireNoError(w.T, decoded.UnmarshalVT(grpccodec.AppendMessage(encoded, response)))
		return decoded
	}
	built, readDisk := leader.Reader.Query(request)
	// A batch stream's reads take the second path.
	response, streamed := finishRead(nil, built, readDisk), finishRead(leader.Reader.AppendResponse(nil, request))
	if !proto.Equal(response, streamed) {
		w.T.Fatalf("query {%v} has the encoded response {%v}, expected {%v}", request, streamed, response)
	}
	return response
}

// GetPlayer returns the response to get_player, with the player's listings.
func (w *World) GetPlayer(player string) *sunreachv1.Player {
	return w.SendQuery("get_player {player: %q include_listings: true}", player).GetPlayer()
}

// GetListing returns the response to get_listing, or nil after an error.
func (w *World) GetListing(id uint64) *sunreachv1.Listing {
	return w.SendQuery("get_listing {listing_id: %d}", id).GetListing()
}

// FormatAmounts returns one field such as "held:gold=5" for each amount, where "held:" is prefix.
func FormatAmounts(prefix string, amounts []*sunreachv1.Amount) (fields []string) {
	for _, amount := range amounts {
		field := fmt.Sprintf("%s%s=%d", prefix, amount.GetAsset(), amount.GetQuantity())
		if amount.GetAttributes() != "" {
			field += "(" + amount.GetAttributes() + ")"
		}
		fields = append(fields, field)
	}
	return fields
}

// RequireAssets compares a player with a summary such as "gold=5 held:gold=2 claimable:ore=1".
func (w *World) RequireAssets(player, expected string) {
	w.T.Helper()
	response := w.GetPlayer(player)
	fields := append(FormatAmounts("", response.GetAvailable()), FormatAmounts("held:", response.GetHeld())...)
	fields = append(fields, FormatAmounts("claimable:", response.GetClaimable())...)
	fields = append(fields, FormatAmounts("debt:", response.GetDebts())...)
	RequireEqual(w.T, "assets of "+player, strings.Join(fields, " "), expected)
}

func formatEscrow(entries []*sunreachv1.Escrow) (fields []string) {
	for _, entry := range entries {
		fields = append(fields, FormatAmounts(entry.GetLocation()+":", entry.GetAmounts())...)
	}
	return fields
}

// RequireEscrow compares a player's escrow with a summary such as "listed:ore=5 bid:gold=2".
func (w *World) RequireEscrow(player, expected string) {
	w.T.Helper()
	RequireEqual(w.T, "escrow of "+player, strings.Join(formatEscrow(w.GetPlayer(player).GetEscrow()), " "), expected)
}

// GetLastLedgerEntry returns the last entry of the first shard's open ledger page.
func (w *World) GetLastLedgerEntry() (last ledger.Entry) {
	RequireNoError(w.T, w.Shards[0].Leader.State.Ledger().VisitOpenPage(func(entry *ledger.Entry) { last = *entry }))
	return last
}

// Ownership has a player's quantities of one asset.
type Ownership struct{ Available, Claimable, Total int64 }

// ReadOwnership returns the quantities of asset that get_player shows for player.
func (w *World) ReadOwnership(player, asset string) (owned Ownership) {
	sumAmounts := func(amounts ...*sunreachv1.Amount) (sum int64) {
		for _, amount := range amounts {
			if amount.GetAsset() == asset {
				sum += amount.GetQuantity()
			}
		}
		owned.Total += sum
		return sum
	}
	view := w.GetPlayer(player)
	owned.Available, owned.Claimable = sumAmounts(view.GetAvailable()...), sumAmounts(view.GetClaimable()...)
	for _, escrow := range view.GetEscrow() {
		sumAmounts(escrow.GetAmounts()...)
	}
	for _, pending := range view.GetPendingRequests() {
		sumAmounts(pending.GetHeld())
	}
	return owned
}
