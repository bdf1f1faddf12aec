package procedures

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/audit"
	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	redeemFormat  = `external_reference: "order-%[1]s" redeem_receipt {receipt_id: %[1]q reason: "store" amounts {asset: "gems" quantity: 100}}`
	reverseFormat = `reverse_receipt {receipt_id: %q reason: "chargeback" shortfall_policy: SHORTFALL_POLICY_DEBT}`
)

// waitForRefusal waits until a node of the player's region refuses a write as region_unreachable. An attempt that
// precedes the detection of the cut is pending, and is decided after the heal.
func (w *marketWorld) waitForRefusal(player, format string, arguments ...any) {
	w.t.Helper()
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		if response, err := w.attemptWrite(w.buildWrite(player, format, arguments...)); response.GetError().GetCode() != "region_unreachable" {
			return errors.Join(err, fmt.Errorf("the response is {%v}, expected region_unreachable", response))
		}
		return nil
	}))
}

// waitForLedger waits until the newest entries of player, oldest first, have these kinds, quantities and texts.
func (w *marketWorld) waitForLedger(player string, expected ...string) {
	w.t.Helper()
	query := fmt.Sprintf("list_ledger_entries {player: %q page_size: %d}", player, len(expected))
	w.waitForRead(w.getPlayerShard(player).Region(), query, func(response *sunreachv1.ReadResponse) string {
		var described []string
		for _, entry := range slices.Backward(response.GetLedgerEntryPage().GetEntries()) {
			fields := strings.Fields(fmt.Sprintln(entry.GetKind(), entry.GetQuantity(), entry.GetReason(), entry.GetExternalReference()))
			described = append(described, strings.Join(fields, " "))
		}
		return strings.Join(described, "; ")
	}, strings.Join(expected, "; "))
}

// auditAsset audits the world, and returns the supply of asset.
func (w *marketWorld) auditAsset(asset string) audit.AssetReport {
	w.t.Helper()
	var report *audit.Report
	w.requireNoError(admin.PollUntil(w.ctx, func() (err error) {
		report, err = new(audit.Auditor).AuditWorld(w.ctx, w.running.GetAdmin(), w.running.GetWorld(), admin.ExportOptions{})
		return err
	}))
	w.requireEqual("violations", report.Violations, "[]")
	return report.Assets[slices.IndexFunc(report.Assets, func(supply audit.AssetReport) bool { return supply.Name == asset })]
}

func TestRedeemReceipt(t *testing.T) {
	t.Parallel()
	const receiptCount = 100
	w := startMarketWorld(t)
	players, shards := []string{"europe:1", "oceania:1", "europe:2"}, w.running.GetWorld().GetShardMap()
	for _, player := range players {
		w.requireWrite("", player, "create_player {}")
	}
	getOwner := func(receiptID string) topology.ShardID {
		return shards.GetReceiptShard(topology.NewReceiptKey(receiptID))
	}

	// Three players claim each receipt at once, while a leader of receipts and players fails.
	leader, redeemerIndexes := w.findLeader(w.getPlayerShard(players[0])), make([][]int, receiptCount)
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index := range receiptCount * len(players) {
		request := w.buildWrite(players[index%len(players)], redeemFormat, fmt.Sprint(index/len(players)))
		group.Go(func() {
			code := w.executeWrite(request).GetError().GetCode()
			mutex.Lock()
			defer mutex.Unlock()
			if code == "" {
				redeemerIndexes[index/len(players)] = append(redeemerIndexes[index/len(players)], index%len(players))
			} else if code != "receipt_redeemed" {
				t.Errorf("request {%v} has the code %s", request, code)
			}
		})
	}
	w.requireNoError(w.running.Kill(leader))
	group.Wait()
	for index, redeemers := range redeemerIndexes {
		w.requireEqual(fmt.Sprint("redeemer count of receipt ", index), len(redeemers), "1")
	}
	w.waitForRead(1, `get_receipt {receipt_id: "7"}`, func(response *sunreachv1.ReadResponse) string { return response.GetReceipt().GetPlayer() }, players[redeemerIndexes[7][0]])
	w.requireNoError(w.running.Restart(leader))

	// The store's own token can do nothing else.
	options := w.running.GetProfile().GetClientOptions()
	var err error
	options.Token, err = w.running.GetDirectory().IssueToken(auth.Claims{Role: auth.RoleGameServer, Subject: "store", Scope: "redeem_receipt"}, time.Hour)
	w.requireNoError(err)
	options.Region = "europe"
	store, err := client.Connect(w.ctx, options)
	w.requireNoError(err)
	defer store.Close()
	for text, expected := range map[string]string{fmt.Sprintf(redeemFormat, "7"): "receipt_redeemed", fmt.Sprintf(reverseFormat, "7"): "permission_denied"} {
		response, _ := store.Write(w.ctx, w.buildWrite(players[0], "%s", text))
		w.requireEqual("code for the scoped token", response.GetError().GetCode(), expected)
	}

	// During a cut, europe decides its own receipts, and oceania refuses them.
	const buyer, friend = "europe:3", "oceania:3"
	w.requireWrite("", buyer, "create_player {}")
	w.requireWrite("", friend, "create_player {}")
	var receiptIDs [2]string
	for index := 0; slices.Contains(receiptIDs[:], ""); index++ {
		receiptIDs[getOwner(fmt.Sprint("late-", index)).Region()] = fmt.Sprint("late-", index)
	}
	w.setCut(true)
	w.requireWrite("", buyer, redeemFormat, receiptIDs[0])
	w.waitForRefusal(friend, redeemFormat, receiptIDs[0])
	w.requireWrite("", buyer, `external_reference: "gift" transfer {recipient: "europe:1" amounts {asset: "gems" quantity: 70}}`)
	w.requireEqual("shortfall", w.requireWrite("", buyer, reverseFormat, receiptIDs[0]).GetShortfall(), "70")
	w.waitForLedger("europe:1", "received 70 gift")
	w.setCut(false)
	w.requireWrite("receipt_reversed", friend, redeemFormat, receiptIDs[0])
	supply := w.auditAsset("gems")
	w.requireEqual("sunk gems and debts", fmt.Sprint(supply.Sunk, supply.Debts), "100 70")

	w.requireWrite("", buyer, redeemFormat, receiptIDs[1])
	w.waitForAssets(buyer, "gems=30")
	reference := "order-" + receiptIDs[1]
	w.waitForLedger(buyer, "sent -70 gift", "sink -30 chargeback", "sink -70 chargeback", "mint 100 store "+reference, "repaid -70 "+reference, "repaid 70 "+reference)
}
