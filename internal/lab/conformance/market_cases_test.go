package conformance

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

// testItemUpdate sends optional fields with their zero values, and a property that a double cannot hold.
func testItemUpdate(h *harness) {
	player := h.createPlayer("europe", 100)
	mint := newMint(player, "sunblade", 1)
	minted := mint.GetMint().Amounts[0]
	minted.Attributes, minted.Soulbound, minted.Properties = "old", true, map[string]int64{"level": 5, "fire": 0}
	serial := h.expectCommit(mint).Serial
	update := &sunreachv1.ItemUpdate{
		Serial: serial, ExpectedItemVersion: new(uint64(0)), Attributes: new(""), Soulbound: new(false),
		Properties: map[string]int64{"kill_count": -(1<<53 + 1)}, RemovedProperties: []string{"level"},
	}
	request := &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Exchange{
		Exchange: &sunreachv1.Exchange{Reason: "enchant", Update: []*sunreachv1.ItemUpdate{update}},
	}}
	expectEqual(h, "item_version", h.expectCommit(request).ItemVersion, 1)
	expectEqual(h, "code of the repetition under a new key", h.runCall(command{method: "Write", request: request}).code, "item_version_mismatch")
	item := expectResponse(h, command{method: "GetPlayer", request: &sunreachv1.GetPlayerRequest{Player: player}}, &sunreachv1.Player{}).Available[1]
	expectEqual(h, "item", fmt.Sprintf("%q %v %t %d", item.Attributes, item.Properties, item.Soulbound, item.ItemVersion), `"" map[fire:0 kill_count:-9007199254740993] false 1`)
}

// testOrders leaves the book, which other clients' cases share, without orders.
func testOrders(h *harness) {
	player := h.createPlayer("europe", 100)
	created := h.expectCommit(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_CreateOrder{CreateOrder: &sunreachv1.CreateOrder{
		Side: sunreachv1.OrderSide_ORDER_SIDE_BUY, Asset: "copper_ore", Currency: "gold", Quantity: 3, LimitUnitPrice: 7, DurationMs: 3_600_000,
	}}})
	expectEqual(h, "resting", created.Resting, true)
	book := expectResponse(h, command{method: "GetOrderBook", request: &sunreachv1.GetOrderBookRequest{Asset: "copper_ore", Currency: "gold"}}, &sunreachv1.OrderBook{})
	expectEqual(h, "the book has the bid", slices.ContainsFunc(book.Bids, func(level *sunreachv1.PriceLevel) bool { return level.UnitPrice == 7 }), true)
	page := expectResponse(h, command{method: "ListPlayerOrders", request: &sunreachv1.ListPlayerOrdersRequest{Player: player}}, &sunreachv1.OrderPage{})
	expectEqual(h, "the player has exactly that order", len(page.Orders) == 1 && page.Orders[0].OrderId == created.Id, true)
	h.expectCommit(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_CancelOrder{CancelOrder: &sunreachv1.CancelOrder{OrderId: created.Id}}})
	order := expectResponse(h, command{method: "GetOrder", request: &sunreachv1.GetOrderRequest{OrderId: created.Id}}, &sunreachv1.Order{})
	expectEqual(h, "order", fmt.Sprint(order.State, " ", order.Terms.GetSide()), "cancelled ORDER_SIDE_BUY")
}

// testReceipts uses an ID that a URL's path must escape.
func testReceipts(h *harness) {
	player := h.createPlayer("europe", 100)
	receiptID := "store/a+b %?" + player
	redemption := &sunreachv1.WriteRequest{Player: player, ExternalReference: "order-1", Operation: &sunreachv1.WriteRequest_RedeemReceipt{
		RedeemReceipt: &sunreachv1.RedeemReceipt{ReceiptId: receiptID, Reason: "store", Amounts: []*sunreachv1.Amount{{Asset: "gems", Quantity: 70}}},
	}}
	h.expectCommit(redemption)
	expectEqual(h, "code of the repetition under a new key", h.runCall(command{method: "Write", request: redemption}).code, "receipt_redeemed")
	receipt := expectResponse(h, command{method: "GetReceipt", request: &sunreachv1.GetReceiptRequest{ReceiptId: receiptID}}, &sunreachv1.Receipt{})
	expectEqual(h, "receipt", receipt.State+" "+receipt.Player, "redeemed "+player)
	h.expectCommit(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Sink{
		Sink: &sunreachv1.Sink{Reason: "shop", Amounts: []*sunreachv1.Amount{{Asset: "gems", Quantity: 50}}},
	}})
	expectEqual(h, "shortfall", h.expectCommit(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_ReverseReceipt{
		ReverseReceipt: &sunreachv1.ReverseReceipt{ReceiptId: receiptID, Reason: "chargeback", ShortfallPolicy: sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT},
	}}).Shortfall, 50)
	debts := expectResponse(h, command{method: "GetPlayer", request: &sunreachv1.GetPlayerRequest{Player: player}}, &sunreachv1.Player{}).Debts
	expectEqual(h, "the player owes 50 gems", len(debts) == 1 && debts[0].Asset == "gems" && debts[0].Quantity == 50, true)
}

// testMail reads the sender's copy with a boolean parameter, and waits for the mail and an invitation to arrive.
func testMail(h *harness) {
	sender, recipient := h.createPlayer("europe", 100), h.createPlayer("europe", 100)
	contents := &sunreachv1.SendMail{
		Recipient: recipient, Attachments: []*sunreachv1.Amount{{Asset: "gold", Quantity: 5}}, Currency: "gold", Price: 2, Text: "Grüße\n\"<b>", DurationMs: 3_600_000,
	}
	id := h.expectCommit(&sunreachv1.WriteRequest{Player: sender, Operation: &sunreachv1.WriteRequest_SendMail{SendMail: contents}}).Id
	h.expectCommit(&sunreachv1.WriteRequest{Player: sender, Operation: &sunreachv1.WriteRequest_OpenTrade{OpenTrade: &sunreachv1.OpenTrade{Counterparty: recipient, DurationMs: 3_600_000}}})
	listMail := func(request *sunreachv1.ListPlayerMailRequest) []*sunreachv1.Mail {
		return expectResponse(h, command{method: "ListPlayerMail", request: request}, &sunreachv1.MailPage{}).Mail
	}
	sent := listMail(&sunreachv1.ListPlayerMailRequest{Player: sender, Sent: true})
	expectEqual(h, "the sender has exactly that mail", len(sent) == 1 && sent[0].MailId == id && proto.Equal(sent[0].Contents, contents), true)
	listInvitations := command{method: "ListTradeInvitations", request: &sunreachv1.ListTradeInvitationsRequest{Player: recipient}}
	expectEqual(h, "error of the wait", admin.PollUntil(h.Context(), func() error {
		if len(listMail(&sunreachv1.ListPlayerMailRequest{Player: recipient})) == 0 || len(expectResponse(h, listInvitations, &sunreachv1.TradeInvitationPage{}).Invitations) == 0 {
			return errors.New("the mail or the invitation has not arrived")
		}
		return nil
	}), nil)
	h.expectCommit(&sunreachv1.WriteRequest{Player: recipient, Operation: &sunreachv1.WriteRequest_AcceptMail{AcceptMail: &sunreachv1.AcceptMail{MailId: id}}})
	expectEqual(h, "mail count after the acceptance", len(listMail(&sunreachv1.ListPlayerMailRequest{Player: recipient})), 0)
}

// testMove repeats a write under the new ID with its key, while the move may still refuse it.
func testMove(h *harness) {
	oldID, newID := h.createPlayer("europe", 100), h.allocatePlayer("europe")
	mint := newMint(oldID, "gold", 5)
	mint.IdempotencyKey = "before-the-move"
	version := h.expectCommit(mint).Version
	h.expectCommit(&sunreachv1.WriteRequest{Player: oldID, Operation: &sunreachv1.WriteRequest_MovePlayer{MovePlayer: &sunreachv1.MovePlayer{NewPlayer: newID}}})
	mint.Player = newID
	expectEqual(h, "version of the repetition", h.expectCommit(mint).Version, version)
	h.expectGold(newID, 105)
	expectEqual(h, "code of a write", h.runCall(command{method: "Write", request: newMint(oldID, "gold", 5)}).code, "player_moved")
	expectEqual(h, "code of a read", h.runCall(command{method: "GetPlayer", request: &sunreachv1.GetPlayerRequest{Player: oldID}}).code, "player_moved")
}
