package servertest

import sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"

// NewTransfer returns a transfer of 5 gold from player to europe:2.
func NewTransfer(player, key string) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Player: player, IdempotencyKey: key, Operation: &sunreachv1.WriteRequest_Transfer{
		Transfer: &sunreachv1.Transfer{Recipient: "europe:2", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 5}}},
	}}
}

// NewGetPlayer returns a read of player.
func NewGetPlayer(player string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: player}}}
}
