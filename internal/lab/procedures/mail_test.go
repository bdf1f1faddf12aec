package procedures

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func (w *marketWorld) waitForMailCount(player string, isSent bool, expected int) {
	w.t.Helper()
	query := fmt.Sprintf("list_player_mail {player: %q sent: %t}", player, isSent)
	w.waitForRead(w.getPlayerShard(player).Region(), query, func(response *sunreachv1.ReadResponse) string {
		return fmt.Sprint(len(response.GetMailPage().GetMail()))
	}, fmt.Sprint(expected))
}

func TestMail(t *testing.T) {
	t.Parallel()
	const seller, buyer, mailCount = "europe:1", "oceania:1", 50
	const sendFormat = `send_mail {recipient: "` + buyer + `" currency: "gold" price: 10 duration_ms: %d attachments {%s}}`
	w := startMarketWorld(t)
	w.requireWrite("", seller, `mint {reason: "test" amounts {asset: "copper_ore" quantity: %d}}`, mailCount)
	serial := w.requireWrite("", seller, `mint {reason: "test" amounts {asset: "sunblade" quantity: 1 attributes: "worn"}}`).GetSerial()
	w.requireWrite("", buyer, `mint {reason: "test" amounts {asset: "gold" quantity: 1000}}`)

	// Mail and an invitation that are sent during a cut arrive after it.
	w.setCut(true)
	sent := w.executeWrites(mailCount, func(int) *sunreachv1.WriteRequest {
		return w.buildWrite(seller, sendFormat, 3_600_000, `asset: "copper_ore" quantity: 1`)
	}, nil)
	swordID := w.requireWrite("", seller, sendFormat, 3_600_000, fmt.Sprint(`asset: "sunblade" serial: `, serial)).GetId()
	tradeID := w.requireWrite("", seller, `open_trade {counterparty: %q duration_ms: 3600000}`, buyer).GetId()
	w.requireWrite("mail_not_found", buyer, "accept_mail {mail_id: %d}", swordID)
	w.setCut(false)
	w.waitForMailCount(buyer, false, mailCount+1)
	w.waitForRead(1, fmt.Sprintf("list_trade_invitations {player: %q}", buyer), func(response *sunreachv1.ReadResponse) (described string) {
		for _, invitation := range response.GetTradeInvitationPage().GetInvitations() {
			described += fmt.Sprint(invitation.GetTradeId(), invitation.GetOpener())
		}
		return described
	}, fmt.Sprint(tradeID, seller))
	w.waitForRead(0, fmt.Sprintf("get_item_history {serial: %d}", serial), func(response *sunreachv1.ReadResponse) string {
		return fmt.Sprint(response.GetItemHistory().GetLocation().GetState(), response.GetItemHistory().GetLocation().GetReferenceId())
	}, fmt.Sprint("mail", swordID))
	w.requireEqual("ore in escrow", w.auditAsset("copper_ore").Escrow, fmt.Sprint(mailCount))

	// An acceptance races with a return of each mail, while the mailbox's leader fails.
	leader := w.findLeader(w.getPlayerShard(buyer))
	var group sync.WaitGroup
	var acceptedCount, returnedCount atomic.Int64
	for _, response := range sent {
		for operation, count := range map[string]*atomic.Int64{"accept_mail": &acceptedCount, "return_mail": &returnedCount} {
			request := w.buildWrite(buyer, "%s {mail_id: %d}", operation, response.GetId())
			group.Go(func() {
				if w.executeWrite(request).GetError() == nil {
					count.Add(1)
				}
			})
		}
	}
	w.requireNoError(w.running.Kill(leader))
	group.Wait()
	w.requireEqual("ended mail count", acceptedCount.Load()+returnedCount.Load(), fmt.Sprint(mailCount))
	w.requireNoError(w.running.Restart(leader))
	w.waitForMailCount(seller, true, 1)
	w.requireWrite("", buyer, `external_reference: "ticket" accept_mail {mail_id: %d}`, swordID)
	w.waitForLedger(seller, "received 10 mail_accepted ticket")

	w.requireWrite("", seller, sendFormat, 1, `asset: "gold" quantity: 1`)
	w.waitForLedger(seller, "sent -1 mail", "returned 1 mail_expired")
	w.waitForLedger(buyer, "sent -10 mail_accepted ticket", "received 1 mail_accepted ticket", "notified 0 mail", "notified 0 mail_expired")
	paid := 10 * (acceptedCount.Load() + 1)
	for player, expected := range map[string]string{seller: fmt.Sprint(paid, returnedCount.Load()), buyer: fmt.Sprint(1000-paid, acceptedCount.Load())} {
		w.waitForRead(0, fmt.Sprintf("get_player {player: %q}", player), func(response *sunreachv1.ReadResponse) string {
			quantities := map[string]int64{}
			for _, amount := range response.GetPlayer().GetAvailable() {
				quantities[amount.GetAsset()] = amount.GetQuantity()
			}
			return fmt.Sprint(quantities["gold"], quantities["copper_ore"])
		}, expected)
	}
	w.requireEqual("swords in inventories", w.auditAsset("sunblade").Available, "1")
}
