package mail_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestLaggingShardShortensNoMailOrTrade(t *testing.T) {
	const lag = 10 * time.Minute
	w := economytest.NewCheckedWorld(t)
	ana, kai := w.AddPlayer(0, 100), w.AddPlayer(0, 100)
	mailKey, tradeKey := w.QueueWrite(ana, w.NewKey(), sendFormat, kai, tenGold), w.QueueWrite(ana, w.NewKey(), economytest.OpenTradeFormat, kai, "")
	w.ByID[0].Builder.AddCellTime(hlc.EntryTime{Timestamp: w.Now, CellTime: w.Now, MaxLag: lag})
	w.CommitEntry(w.ByID[0])
	w.RequireCode(mailKey, "ok")
	w.RequireCode(tradeKey, "unavailable")
	w.AdvanceTime(lag + 59*time.Second)
	economytest.RequireEqual(t, "mail count before the end of its duration", len(listMail(w, kai, false)), 1)
	w.AdvanceTime(2 * time.Second)
	economytest.RequireEqual(t, "mail count after it", len(listMail(w, kai, false)), 0)
}
