package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// The topology has europe/0 in europe-2, and its voters are still in europe-1.
func TestRestoreOfACellDuringAMove(t *testing.T) {
	t.Parallel()
	for lostCell, expectedOutput := range map[string]string{"europe-1": "Restored europe/0 as of", "europe-2": "Restored europe/1 as of"} {
		t.Run(lostCell, func(t *testing.T) {
			t.Parallel()
			sunreach := newShell(t)
			running := clustertest.Start(t, cluster.Config{
				Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", ShardCount: 2, CellCount: 2}},
			})
			sunreach.enableArchive(objectstore.Config{Location: t.TempDir()}, "--standbys")
			world := running.GetWorld()
			account := uint64(1)
			for world.GetShardMap().GetPlayerShard(topology.PlayerID{Account: account}) != 0 {
				account++
			}
			player := fmt.Sprintf("europe:%d", account)
			sunreach.runCommand("player grant " + player + " gold=5")
			sunreach.waitForArchive("latest", time.Now())
			sunreach.waitForOutput("status", "protected by standbys: true")
			spares := loseCells(t, running, lostCell)
			editTopology := func(edit func(*provision.Editor) error) {
				if err := running.EditTopology(t.Context(), edit); err != nil {
					t.Fatal(err)
				}
			}
			editTopology(func(editor *provision.Editor) error {
				next, err := world.MoveShard(topology.Move{Shard: 0, Cell: "europe-2"})
				if err != nil {
					return err
				}
				return editor.CommitLostCells(t.Context(), next)
			})

			if output := sunreach.runCommand("restore --cell " + lostCell + "=" + spares); !strings.Contains(output, expectedOutput) {
				t.Errorf("output = %q, expected %q", output, expectedOutput)
			}
			if lostCell == "europe-1" {
				editTopology(func(*provision.Editor) error { return nil })
				sunreach.runCommand("status --wait 2m")
			}
			sunreach.runCommand("player grant " + player + " gold=2")
			editTopology(func(*provision.Editor) error { return nil })
			sunreach.runCommand("status --wait 2m")
			waitForText(t, "gold=7;", func() string { return formatAvailable(t, sunreach.runCommand("player show "+player)) + ";" })
			sunreach.runCommand("audit")
		})
	}
}
