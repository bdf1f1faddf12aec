package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

// listPages returns the keys and values of a backup's ledger, and checks that all records are in key order.
func listPages(t *testing.T, source *Backup) (pages [][]byte) {
	var previous []byte
	requireNoError(t, source.Shards[0].read(source.directory, func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("key=%x follows key=%x", key, previous)
		}
		if previous = key; ledger.IsPageKey(key) {
			pages = append(pages, slices.Concat(key, value))
		}
		return nil
	}))
	return pages
}

func TestBackupWithBaseEqualsFullBackup(t *testing.T) {
	t.Parallel()
	const itemsPerMint, mintsPerRound, roundCount = 1000, 20, 5
	// The limit holds the ledger of about three rounds.
	limited, err := catalog.Parse([]byte("assets = [{ id = 1, name = \"sword\", kind = \"unique\" }, { id = 2, name = \"gold\", kind = \"currency\" }]\n[retention]\nledger_bytes_per_shard = 700000\n"))
	requireNoError(t, err)
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{{Name: "europe", ShardCount: 1}}, Catalog: limited})
	economy, err := client.Connect(t.Context(), running.GetProfile().GetClientOptions())
	requireNoError(t, err)
	defer economy.Close()
	root := t.TempDir()
	createBackup := func(name string, base *Backup) *Backup {
		_, err := Create(t.Context(), running.GetAdmin(), running.GetWorld(), filepath.Join(root, name), base, func(ShardFile) {})
		requireNoError(t, err)
		opened, err := Open(filepath.Join(root, name))
		requireNoError(t, err)
		return opened
	}
	var latest *Backup
	for round := range roundCount {
		for index := range mintsPerRound {
			_, err := economy.Write(t.Context(), &sunreachv1.WriteRequest{
				Player: fmt.Sprint("europe:", 1+round*mintsPerRound+index), IdempotencyKey: client.NewKey(),
				Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: "sword", Quantity: itemsPerMint}}}},
			})
			requireNoError(t, err)
		}
		base := latest
		if latest = createBackup(fmt.Sprint(round), base); base != nil {
			requireNoError(t, os.RemoveAll(base.directory))
		}
		for _, file := range latest.Shards[0].LedgerFiles {
			requireNoError(t, file.read(getLedgerPath(latest.directory, 0, file), func(key, _ []byte) error {
				if !ledger.IsPageKey(key) {
					return fmt.Errorf("backup %d shares key=%x, which is not a ledger page", round, key)
				}
				return nil
			}))
		}
	}
	latest = createBackup("unchanged", latest)
	shard, expected := latest.Shards[0], listPages(t, createBackup("full", nil))
	if actual := listPages(t, latest); len(expected) == 0 || !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("the backup has %d pages; expected the %d of a full one", len(actual), len(expected))
	}
	if fileCount := len(shard.LedgerFiles); fileCount < 2 || fileCount >= roundCount {
		t.Errorf("the backup has ledger_files=%+v; expected several, but none that is wholly pruned", shard.LedgerFiles)
	}
	if report, err := latest.Audit(); err != nil || report.ViolationCount > 0 || report.UniqueItemCount != itemsPerMint*mintsPerRound*roundCount {
		t.Errorf("report=%+v and error=%v; expected every item and no violation", report, err)
	}

	lastSequence := shard.LedgerFiles[len(shard.LedgerFiles)-1].LastSequence
	options := admin.ExportOptions{IncludeHistory: true, FirstLedgerSequences: map[topology.ShardID]uint64{0: lastSequence + 1}}
	_, err = running.GetAdmin().ExportWorld(t.Context(), running.GetWorld(), options, func(export *admin.ShardExport) error {
		return export.ReadRecords(func(key, _ []byte) error {
			if ledger.IsPageKey(key) {
				return fmt.Errorf("the node sent page=%x, which the base has", key)
			}
			return nil
		})
	})
	requireNoError(t, err)

	if _, err := latest.listBaseShards(t.Context(), latest.NewWorld()); err == nil || !strings.Contains(err.Error(), "is a backup of epoch") {
		t.Errorf("a base of another epoch has error=%v; expected a refusal", err)
	}
	requireNoError(t, os.Truncate(getLedgerPath(latest.directory, 0, shard.LedgerFiles[0]), 10))
	_, auditError := latest.Audit()
	if _, err := Create(t.Context(), running.GetAdmin(), running.GetWorld(), filepath.Join(root, "next"), latest, func(ShardFile) {}); err == nil || auditError == nil {
		t.Errorf("with a truncated ledger file, Create returned %v and Audit %v; expected errors", err, auditError)
	}
}
