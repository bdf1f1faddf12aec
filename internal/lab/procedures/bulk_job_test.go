package procedures

import (
	"context"
	"fmt"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/bulk"
	"github.com/sulvane/sunreach/internal/operator/importer"
)

// runBulkJob returns the number of players with each status and code, and their total shortfall. onResult may be nil.
func (w *marketWorld) runBulkJob(ctx context.Context, job bulk.Job, file string, onResult func(count int)) (map[string]int, int64) {
	w.t.Helper()
	job.File = &importer.Importer{Layout: w.running.GetWorld().Regions, HasOnlyPlayers: !job.Action.HasAmounts()}
	var err error
	job.File.Catalog, err = catalog.Parse(catalog.GetDefaultFile())
	w.requireNoError(err)
	job.Reason, job.WindowSize = "incident", 16
	job.GetClient = func(region topology.RegionID) (bulk.Client, error) { return w.clients[region], nil }
	_, err = job.File.CheckPlayers(ctx, strings.NewReader(file), job.Action == bulk.ActionClawBack)
	w.requireNoError(err)
	counts, resultCount, shortfall := map[string]int{}, 0, int64(0)
	err = job.Run(ctx, strings.NewReader(file), func(result bulk.Result) error {
		counts[strings.TrimSpace(string(result.Status)+" "+result.Code)]++
		if resultCount, shortfall = resultCount+1, shortfall+result.Shortfall; onResult != nil {
			onResult(resultCount)
		}
		return nil
	})
	if ctx.Err() == nil {
		w.requireNoError(err)
	}
	return counts, shortfall
}

func TestBulkJob(t *testing.T) {
	t.Parallel()
	const playerCount, frozen, mistyped = 200, "oceania:7", "europe:9999"
	w := startMarketWorld(t)
	getPlayer := func(index int) string { return fmt.Sprint([]string{"europe:", "oceania:"}[index%2], 1+index/2) }
	w.executeWrites(playerCount, func(index int) *sunreachv1.WriteRequest { return w.buildWrite(getPlayer(index), "create_player {}") }, nil)
	formatFile := func(quantity int) string {
		file := fmt.Sprintf("player,asset,quantity\n%s,gems,%d\n", mistyped, quantity)
		for index := range playerCount {
			file += fmt.Sprintf("%s,gems,%d\n", getPlayer(index), quantity)
		}
		return file
	}
	requireCounts := func(job bulk.Job, file, expected string) {
		t.Helper()
		counts, shortfall := w.runBulkJob(w.ctx, job, file, nil)
		w.requireEqual(fmt.Sprintf("result of %s %s", job.Action, job.Name), fmt.Sprint(counts, shortfall), expected)
	}
	requireCounts(bulk.Job{Action: bulk.ActionFreeze, Name: "suspects"}, "player\n"+frozen+"\n"+mistyped, "map[done:1 skipped player_not_found:1] 0")
	grant := bulk.Job{Action: bulk.ActionGrant, Name: "outage", IsDryRun: true}
	requireCounts(grant, formatFile(50), "map[ready:199 skipped player_frozen:1 skipped player_not_found:1] 0")

	// The job meets a cut and a failover, and is then interrupted. Its repetition pays the others.
	grant.IsDryRun = false
	leader := w.findLeader(w.getPlayerShard(getPlayer(0)))
	ctx, interrupt := context.WithCancel(w.ctx)
	defer interrupt()
	counts, _ := w.runBulkJob(ctx, grant, formatFile(50), func(count int) {
		switch count {
		case 20:
			w.setCut(true)
			w.requireNoError(w.running.Kill(leader))
		case 100:
			interrupt()
		}
	})
	w.setCut(false)
	w.requireNoError(w.running.Restart(leader))
	if counts["done"] < 98 || counts["done"] > 120 {
		t.Fatalf("the interrupted job has the counts %v, expected 100 results and at most a window more", counts)
	}
	requireCounts(grant, formatFile(50), fmt.Sprintf("map[done:%d done_earlier:%d skipped player_frozen:1 skipped player_not_found:1] 0", 199-counts["done"], counts["done"]))
	requireCounts(grant, formatFile(60), "map[failed key_conflict:199 skipped player_frozen:1 skipped player_not_found:1] 0")
	w.waitForLedger("europe:1", "mint 50 incident bulk:outage")

	// A claw-back takes what is there, from the frozen player too.
	w.requireWrite("", "europe:1", `sink {reason: "shop" amounts {asset: "gems" quantity: 45}}`)
	clawBack := bulk.Job{Action: bulk.ActionClawBack, Name: "outage", Shortfall: sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT, IsDryRun: true}
	requireCounts(clawBack, formatFile(20), "map[ready:200 skipped player_not_found:1] 35")
	clawBack.IsDryRun = false
	requireCounts(clawBack, formatFile(20), "map[done:200 skipped player_not_found:1] 35")
	requireCounts(bulk.Job{Action: bulk.ActionUnfreeze, Name: "suspects"}, "player\n"+frozen, "map[done:1] 0")
	requireCounts(grant, formatFile(50), "map[done:1 done_earlier:199 skipped player_not_found:1] 0")
	supply := w.auditAsset("gems")
	w.requireEqual("minted gems, available gems and debts", fmt.Sprint(supply.Minted, supply.Available, supply.Debts), fmt.Sprint(200*50, 199*30, 15))
	w.requireWrite("", mistyped, "create_player {}")
}
