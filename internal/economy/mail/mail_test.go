package mail_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

const (
	sendFormat   = "send_mail {recipient: %q duration_ms: 60000 %s}"
	acceptFormat = "accept_mail {mail_id: %d}"
	returnFormat = "return_mail {mail_id: %d}"
	tenGold      = "attachments {asset: 'gold' quantity: 10}"
)

func listMail(w *economytest.World, player string, isSent bool) (ids []uint64) {
	for token, isFirst := "", true; token != "" || isFirst; isFirst = false {
		page := w.SendQuery("list_player_mail {player: %q sent: %t page_size: 2 page_token: %q}", player, isSent, token).GetMailPage()
		for _, listed := range page.GetMail() {
			ids = append(ids, listed.GetMailId())
		}
		token = page.GetNextPageToken()
	}
	return ids
}

func TestCashOnDeliveryIsAtomic(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		serial := w.MintAsset(ana, "sword", 1)
		w.RequireWrite("ok", ana, "exchange {reason: 'wear' update {serial: %d attributes: 'worn'}}", serial)
		id := w.RequireWrite("ok", ana, sendFormat, kai, fmt.Sprintf("text: 'Hello' currency: 'gold' price: 1500 attachments {asset: 'sword' serial: %d}", serial)).Reference
		w.RequireReload()
		w.RequireEscrow(ana, "mail:sword=1(worn)")
		contents := w.SendQuery("list_player_mail {player: %q}", kai).GetMailPage().GetMail()[0].GetContents()
		economytest.RequireEqual(t, "contents", fmt.Sprint(contents.GetText(), contents.GetPrice(), contents.GetAttachments()[0].GetAttributes()), "Hello1500worn")
		w.RequireWrite("mail_not_found", ana, acceptFormat, id)
		w.RequireWrite("insufficient_funds", kai, acceptFormat, id)
		w.MintAsset(kai, "gold", 500)
		w.RequireWrite("ok", kai, acceptFormat, id)
		w.RequireAssets(ana, "gold=2500")
		w.RequireAssets(kai, "sword=1(worn)")
		w.RequireEvents(ana, "sent sword=-1 mail", "received gold=1500 mail_accepted")
		w.RequireEvents(kai, "notified mail", "mint gold=500 test", "sent gold=-1500 mail_accepted", "received sword=1 mail_accepted")
		economytest.RequireEqual(t, "open mail", len(listMail(w, ana, true))+len(listMail(w, kai, false)), 0)
		economytest.RequireEqual(t, "code of get_trade", w.SendQuery("get_trade {trade_id: %d}", id).GetError().GetCode(), "trade_not_found")
	})
}

func TestRacingEndsMoveEachAttachmentOnce(t *testing.T) {
	for formats, expected := range map[[3]string][2]string{
		{acceptFormat, acceptFormat, returnFormat}: {"gold=1000 sword=1 sword=1 sword=1 sword=1", "gold=1000 ore=5"},
		{returnFormat, acceptFormat, returnFormat}: {"gold=1000 sword=1 sword=1 sword=1 sword=1 claimable:ore=5", "gold=1000"},
	} {
		economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
			w.MintAsset(ana, "ore", 5)
			id := w.RequireWrite("ok", ana, sendFormat, kai, "attachments "+economytest.FiveOre).Reference
			w.MintAsset(ana, "sword", 4)
			var keys []command.KeyID
			for _, format := range formats {
				keys = append(keys, w.QueueWrite(kai, w.NewKey(), format, id))
			}
			w.RunUntilIdle()
			w.AdvanceTime(time.Hour)
			economytest.RequireEqual(t, "codes", w.CountCodes(keys), "mail_not_found:2 ok:1")
			w.RequireAssets(ana, expected[0])
			w.RequireAssets(kai, expected[1])
		})
	}
}

func TestMailIsQueuedDuringAPartitionAndExpiresFromItsArrival(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 100), w.AddPlayer(economytest.SouthShard, 100)
	w.IsolateRegion(2, true)
	id := w.RequireWrite("ok", ana, sendFormat, kai, tenGold).Reference
	w.AdvanceTime(5 * time.Minute)
	w.HealNetwork()
	w.AdvanceTime(59 * time.Second)
	w.RequireReload()
	economytest.RequireEqual(t, "mailbox", fmt.Sprint(listMail(w, kai, false)), fmt.Sprint([]uint64{id}))
	w.AdvanceTime(time.Minute)
	w.RequireWrite("mail_not_found", kai, acceptFormat, id)
	w.RequireEvents(kai, "notified mail", "notified mail_expired")
	w.RequireEvents(ana, "sent gold=-10 mail", "returned gold=10 mail_expired")
}

func TestMailboxIsInOrderOfArrival(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	recipient := w.AddPlayer(0, 1)
	var ids []uint64
	for _, shard := range []topology.ShardID{economytest.SouthShard, 0, economytest.WestShard, 1, 0} {
		ids = append(ids, w.RequireWrite("ok", w.AddPlayer(shard, 1), sendFormat, recipient, "text: 'Hello'").Reference)
	}
	w.RequireReload()
	economytest.RequireEqual(t, "mailbox", fmt.Sprint(listMail(w, recipient, false)), fmt.Sprint(ids))
}

func TestUndeliverableMailReturns(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	w.HasFollowers = false
	ana, kai := w.AddPlayer(0, 100), w.AddPlayer(1, 100)
	w.RequireWrite("self_transfer", ana, sendFormat, ana, tenGold)
	w.RequireWrite("ok", ana, sendFormat, "west:1", "")
	w.RequireEvents(ana, "sent mail", "returned mail_undeliverable")
	vendor := w.AddPlayer(2, 1)
	for range 1001 {
		w.QueueWrite(vendor, w.NewKey(), sendFormat, kai, "")
	}
	w.RunUntilIdle()
	economytest.RequireEqual(t, "size of the mailbox", len(listMail(w, kai, false)), 1001)
	w.RequireRedirectedWrite("ok", economytest.KeyedWrite{Player: ana, Key: w.NewKey(), Text: fmt.Sprintf(sendFormat, kai, tenGold), IsByPlayer: true})
	w.RequireEvents(ana, "sent gold=-10 mail", "returned gold=10 mailbox_full")
	w.RequireRedirectedWrite("quota_exceeded", economytest.KeyedWrite{Player: vendor, Key: w.NewKey(), Text: fmt.Sprintf(sendFormat, ana, ""), IsByPlayer: true})
}

func TestInvalidMailNamesItsField(t *testing.T) {
	w := economytest.NewCheckedWorld(t)
	for fields, expected := range map[string]string{
		"price: 5 " + tenGold:                       "send_mail.currency is required",
		"currency: 'gold' " + tenGold:               "send_mail.price=0 must be at least 1",
		"currency: 'gold' price: 5":                 "send_mail.price=5 is set, but attachments is empty",
		strings.Repeat(tenGold, 17):                 "send_mail.attachments has 17 elements; the limit is 16",
		"text: '" + strings.Repeat("x", 2049) + "'": "has 2049 bytes; the limit is 2048",
	} {
		if _, failure := w.TranslateWrite("east:1", "key", fmt.Sprintf(sendFormat, "east:2", fields)); failure == nil || !strings.HasSuffix(failure.Message, expected) {
			t.Errorf("fields=%.60q have the error %v, expected %q", fields, failure, expected)
		}
	}
}
