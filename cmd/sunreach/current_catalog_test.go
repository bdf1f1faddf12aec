package main

import (
	"strings"
	"testing"
)

func TestCatalogExportIgnoresAnIsolatedNodeAndImportAnotherRegion(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	world := sunreach.loadWorld()
	const feeKey = "sale_fee_basis_points = "
	sunreach.writeFile("catalog.toml", strings.Replace(sunreach.runCommand("catalog export"), feeKey+"500", feeKey+"200", 1))
	sunreach.runCommand("dev fault cut europe-1-a")
	sunreach.waitForOutput("catalog update catalog.toml --key fee --address "+world.ListRegionNodes(0)[1].GRPCAddress, "OUTCOME_OK")
	requireText(t, sunreach.waitForOutput("catalog export", feeKey), feeKey+"200", true)

	for _, node := range world.ListRegionNodes(0) {
		sunreach.runCommand("dev fault kill " + node.Name)
	}
	sunreach.writeFile("players.csv", "player,asset,quantity\neurope:1,gold,7\noceania:1,sunblade,1\n")
	sunreach.waitForOutput("import players.csv", "shard europe/")
	sunreach.waitForOutput("import players.csv --from-line 3", "Players paid: 1.")
}
