package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/audit"
	"github.com/sulvane/sunreach/internal/process/node"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func halveFile(path string) error {
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, information.Size()/2)
}

func flipLastByte(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	contents[len(contents)-1] ^= 1
	return os.WriteFile(path, contents, 0o600)
}

func TestNodeRejoinsAfterDamageToEachKindOfFile(t *testing.T) {
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}})
	economy, err := client.Connect(t.Context(), running.GetProfile().GetClientOptions())
	requireNoError(t, err)
	defer economy.Close()
	for account := range 3 { // These fill ledger pages, which go to a blob file.
		_, err := economy.Write(t.Context(), &sunreachv1.WriteRequest{
			Player: fmt.Sprint("europe:", account+1), IdempotencyKey: client.NewKey(),
			Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: "sunblade", Quantity: 1000}}}},
		})
		requireNoError(t, err)
	}
	target := running.GetWorld().ListNodes()[0]
	config, err := node.LoadConfig(running.GetDirectory().GetConfigPath(target.Name))
	requireNoError(t, err)
	// A rebuilt replica has all of its records in the store's files.
	requireNoError(t, errors.Join(running.Wipe(target.ID), running.Restart(target.ID), running.WaitUntilHealthy(t.Context()), running.SaveDisk(target.ID)))
	for _, test := range []struct {
		pattern string
		damage  func(path string) error
	}{
		{"store/*.blob", flipLastByte}, {"store/*.blob", halveFile}, {"store/*.blob", os.Remove}, {"store/*.sst", os.Remove},
		{"store/MANIFEST-*", halveFile}, {"store/marker.manifest.*", os.Remove}, {"log/*.log", os.Remove},
	} {
		requireNoError(t, running.RestoreDisk(target.ID))
		paths, err := filepath.Glob(filepath.Join(config.DataDirectory, "replicas", test.pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no file matches pattern=%q: error=%v", test.pattern, err)
		}
		requireNoError(t, errors.Join(test.damage(paths[len(paths)-1]), running.Restart(target.ID)))
		if err := running.WaitUntilHealthy(t.Context()); err != nil {
			t.Fatalf("after damage to pattern=%q: %v", test.pattern, err)
		}
	}
	report, err := new(audit.Auditor).AuditWorld(t.Context(), running.GetAdmin(), running.GetWorld(), admin.ExportOptions{AllReplicas: true})
	if err != nil || report.ViolationCount > 0 || report.UniqueItemCount != 3000 {
		t.Errorf("report=%+v and error=%v; expected 3000 items and no violation", report, err)
	}
}
