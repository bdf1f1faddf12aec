package trade_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// largeTrade is a trade on shard 0 whose remote party has offered 256 KiB.
type largeTrade struct {
	id            uint64
	opener, party string
}

func openLargeTrades(w *economytest.World) []largeTrade {
	w.RequireWrite("ok", economytest.Operator, "update_catalog {catalog_toml: %q}", strings.Replace(economytest.CatalogTOML, "capacity_slots = 4", "capacity_slots = 2000", 1))
	trades := make([]largeTrade, 5)
	for index := range trades {
		trade := &trades[index]
		trade.opener, trade.party = w.AddPlayer(0, 1000), w.AddPlayer(economytest.WestShard, 1000)
		trade.id = w.OpenSwordTrade(trade.opener, trade.party)
		w.RequireWrite("ok", trade.party, "offer_trade {trade_id: %d %s}", trade.id, mintLargestOffer(w, trade.party))
	}
	return trades
}

func getReturnChannelSizeBytes(w *economytest.World, lane outbox.Lane) int {
	return w.ByID[0].Leader.State.Outbox().GetSizeBytes(economytest.WestShard, lane)
}

func TestReturningLargeOffersDoNotFillAChannel(t *testing.T) {
	t.Parallel()
	const windowSizeBytes = 1 << 20 // The window is that of package relay.
	for name, returnOffer := range map[string]func(*economytest.World, largeTrade){
		"withdrawal": func(w *economytest.World, trade largeTrade) {
			w.RequireWrite("pending", trade.party, "offer_trade {trade_id: %d}", trade.id)
		},
		"cancellation by the party": func(w *economytest.World, trade largeTrade) {
			w.RequireWrite("pending", trade.party, "cancel_trade {trade_id: %d}", trade.id)
		},
		"cancellation by the opener": func(w *economytest.World, trade largeTrade) {
			w.RequireWrite("ok", trade.opener, "cancel_trade {trade_id: %d}", trade.id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, version := range []format.Version{format.Version4, format.Version5} {
				w := economytest.NewCheckedWorld(t)
				w.SetVersion(version)
				trades := openLargeTrades(w)
				w.DelayLinks(0, economytest.WestShard.Region())
				for _, trade := range trades {
					returnOffer(w, trade)
				}
				if sizeBytes := getReturnChannelSizeBytes(w, outbox.LaneMarket); sizeBytes >= windowSizeBytes != (version == format.Version4) {
					t.Errorf("version=%d: the returning offers have size_bytes=%d in a channel whose window is %d", version, sizeBytes, windowSizeBytes)
				}
				w.EndDelays()
				for _, trade := range trades {
					w.RequireEscrow(trade.party, "")
				}
				w.CheckDrained()
			}
		})
	}
}

func TestDeferredOfferDelaysOnlyItsPlayersTradeMessages(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	trades, bystander := openLargeTrades(w), w.AddPlayer(economytest.WestShard, 1000)
	bystanderTradeID, last := w.OpenSwordTrade(w.AddPlayer(0, 1000), bystander), trades[len(trades)-1]
	w.DropsAcknowledgements = true
	for _, trade := range trades {
		w.QueueWrite(trade.party, w.NewKey(), "offer_trade {trade_id: %d}", trade.id)
		w.RunUntilIdle()
	}
	w.RestartLeaders()
	w.RequireWrite("ok", bystander, economytest.OfferFormat, bystanderTradeID, 1)
	// An acceptance, a rejection, a refund, a notice and a decision follow the deferred settlement.
	keys := map[command.KeyID]string{
		w.QueueWrite(last.party, w.NewKey(), economytest.OfferFormat, last.id, 1):    "ok",
		w.QueueWrite(last.party, w.NewKey(), economytest.ConfirmFormat, last.id, 1):  "offer_changed",
		w.QueueWrite(last.party, w.NewKey(), "cancel_trade {trade_id: %d}", last.id): "ok",
	}
	marketSizeBytes := getReturnChannelSizeBytes(w, outbox.LaneMarket)
	w.RunUntilIdle()
	economytest.RequireEqual(t, "size of the market channel after the player's further requests", getReturnChannelSizeBytes(w, outbox.LaneMarket), marketSizeBytes)
	w.RequireReload()

	// The acknowledgement of the bystander's next answer covers the whole channel.
	w.DropsAcknowledgements = false
	w.RequireWrite("ok", bystander, economytest.OfferFormat, bystanderTradeID, 2)
	w.AdvanceTime(time.Second)
	for key, expectedCode := range keys {
		w.RequireCode(key, expectedCode)
	}
	w.RequireEscrow(last.party, "")
	w.CheckDrained()
}
