package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestNewSeedHashNeedsARestoreBeforeItAndBeforeTheSeed(t *testing.T) {
	t.Parallel()
	renewed := "restore 0 24\nread 22 23 | get_drop{drop_id:3} | drop{draw{seed_hash:\"first\"}}\n" + drawHistory
	requirePlantedViolations(t, renewed, [][3]string{
		{"restore 0 24", "restore 0 27", "and the hashes"},
		{"restore 0 24", "restore 1 24", "and the hashes"},
		{"restore 0 24\nread 22 23", "restore 0 65\nread 66 67", "and the hashes"},
	})
}

func TestRenewedSerialNeedsARestoredSeller(t *testing.T) {
	t.Parallel()
	west := topology.NewShardID(1, 0)
	buildHistory := func(restored, issuer topology.ShardID) string {
		serial := fmt.Sprint(topology.NewObjectID(issuer, 500))
		text := strings.NewReplacer(` regions:"west"`, "", "serial:90 price", "serial:"+serial+" price", "sword#90", "sword#"+serial).Replace(drawHistory)
		return fmt.Sprintf("restore %d 85\n%s", restored, text)
	}
	valid := buildHistory(0, 0)
	requirePlantedViolations(t, valid, [][3]string{
		{valid, buildHistory(west, 0), "one outside its stock"},
		{valid, buildHistory(0, west), "one outside its stock"},
	})
}
