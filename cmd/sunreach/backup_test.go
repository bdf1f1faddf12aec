package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

const (
	backupPlayerCount = 24
	backupInitialGold = 1_000_000
)

var backupRegions = []string{"europe", "oceania"}

func formatBackupPlayer(index int) string { return fmt.Sprintf("%s:%d", backupRegions[index%2], index) }

// transferLoad sends gold between the players of two regions, and remembers
// each request.
type transferLoad struct {
	t       *testing.T
	clients []*client.Client

	mutex        sync.Mutex
	acknowledged []*sunreachv1.WriteRequest
	// timestamps has that of the entry that decided each of acknowledged.
	timestamps map[*sunreachv1.WriteRequest]int64
}

func (l *transferLoad) connect(profilePath string) {
	loaded, err := profile.Load(profilePath)
	if err != nil {
		l.t.Fatal(err)
	}
	l.clients = nil
	for _, region := range backupRegions {
		options := loaded.GetClientOptions()
		options.Region, options.Timeout = region, testTimeout
		connected, err := client.Connect(l.t.Context(), options)
		if err != nil {
			l.t.Fatal(err)
		}
		l.t.Cleanup(connected.Close)
		l.clients = append(l.clients, connected)
	}
}

func (l *transferLoad) getClient(player string) *client.Client {
	region, _, _ := strings.Cut(player, ":")
	return l.clients[slices.Index(backupRegions, region)]
}

func (l *transferLoad) send(request *sunreachv1.WriteRequest) error {
	_, err := l.getClient(request.Player).Write(l.t.Context(), request)
	return err
}

// transferUntil alternates between UUIDv7 and opaque keys, which are stored differently.
func (l *transferLoad) transferUntil(ctx context.Context) error {
	for count := 0; ctx.Err() == nil; count++ {
		sender := rand.IntN(backupPlayerCount)
		recipient := (sender + 1 + rand.IntN(backupPlayerCount-1)) % backupPlayerCount
		request := &sunreachv1.WriteRequest{
			Player: formatBackupPlayer(sender), IdempotencyKey: []string{"", "receipt-"}[count%2] + client.NewKey(),
			Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{
				Recipient: formatBackupPlayer(recipient), Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1 + rand.Int64N(9)}},
			}},
		}
		response, err := l.getClient(request.Player).Write(l.t.Context(), request)
		if err != nil {
			return err
		}
		l.mutex.Lock()
		l.acknowledged, l.timestamps[request] = append(l.acknowledged, request), response.Timestamp
		l.mutex.Unlock()
	}
	return nil
}

func (l *transferLoad) countAcknowledged() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.acknowledged)
}

func (l *transferLoad) waitForMoreTransfers(count int) {
	target := l.countAcknowledged() + count
	waitForText(l.t, "true", func() string { return fmt.Sprint(l.countAcknowledged() >= target) })
}

func (l *transferLoad) read(player string, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	return l.getClient(player).Read(l.t.Context(), request)
}

// listRecorded returns the indexes of the requests whose keys the world knows.
func (l *transferLoad) listRecorded() (indexes []int) {
	isRecorded := make([]bool, len(l.acknowledged))
	l.forEachRequest(func(index int, request *sunreachv1.WriteRequest) error {
		response, err := l.read(request.Player, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{
			GetRequestStatus: &sunreachv1.GetRequestStatusRequest{Player: request.Player, IdempotencyKey: request.IdempotencyKey},
		}})
		if err != nil && strings.Contains(err.Error(), "not_found") {
			return nil
		}
		isRecorded[index] = response.GetRequestStatus().GetOutcome() == sunreachv1.Outcome_OUTCOME_OK
		return err
	})
	for index := range isRecorded {
		if isRecorded[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (l *transferLoad) forEachRequest(call func(int, *sunreachv1.WriteRequest) error) {
	var calls errgroup.Group
	calls.SetLimit(64)
	for index, request := range l.acknowledged {
		calls.Go(func() error { return call(index, request) })
	}
	if err := calls.Wait(); err != nil {
		l.t.Fatal(err)
	}
}

// waitForBalances waits until the balances are those that exactly the given requests produce.
func (l *transferLoad) waitForBalances(indexes []int) {
	changes := map[string]int64{}
	for _, index := range indexes {
		request := l.acknowledged[index]
		changes[request.Player] -= request.GetTransfer().Amounts[0].Quantity
		changes[request.GetTransfer().Recipient] += request.GetTransfer().Amounts[0].Quantity
	}
	for index := range backupPlayerCount {
		player := formatBackupPlayer(index)
		waitForText(l.t, fmt.Sprintf("%s has %d gold", player, backupInitialGold+changes[player]), func() string {
			response, err := l.read(player, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
				GetPlayer: &sunreachv1.GetPlayerRequest{Player: player},
			}})
			if err != nil {
				return err.Error()
			}
			return fmt.Sprintf("%s has %d gold", player, response.GetPlayer().Available[0].Quantity)
		})
	}
}

func TestRestoreBackup(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	dev, _ := sunreach.startDev("--region europe --region oceania")
	// Transfers flow before, during and after the backup, and those between the regions queue up.
	load, stopLoad := startTransferLoad(sunreach)
	sunreach.runCommand("dev fault cut europe oceania")
	waitForText(t, "true", func() string {
		var status admin.WorldStatus
		output, _, _ := sunreach.tryCommand("status --json")
		err := json.Unmarshal([]byte(output), &status)
		return fmt.Sprint(err == nil && slices.ContainsFunc(status.Links, func(link admin.LinkReport) bool { return link.BacklogCount >= 100 }))
	})
	countBeforeBackup := load.countAcknowledged()
	sunreach.runCommand("backup nightly")
	load.waitForMoreTransfers(200)
	stopLoad()
	sunreach.expectFailure("backup nightly", `directory "nightly" exists`)
	if err := dev.stopWithSignal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}

	sunreach.runCommand("restore nightly --verify-only")
	sunreach.expectFailure("restore nightly", "is not empty")
	sunreach.expectFailure("restore nightly -d other --region europe=a.invalid,b.invalid,c.invalid", "must be those of the backup")
	if output := sunreach.runCommand("restore nightly -d restored"); !strings.Contains(output, "erasures and reversals") {
		t.Errorf("output = %q, expected the later actions to repeat", output)
	}
	sunreach.startDev("-d restored")
	load.connect(filepath.Join(sunreach.directory, "restored", "client.toml"))

	recorded := load.listRecorded()
	if len(recorded) < countBeforeBackup || recorded[countBeforeBackup-1] != countBeforeBackup-1 || len(recorded) == len(load.acknowledged) {
		t.Fatalf("the restored world has %d of %d transfers; expected the first %d and not all", len(recorded), len(load.acknowledged), countBeforeBackup)
	}
	load.waitForBalances(recorded)

	// Sending every request again applies exactly those that came after the cut.
	load.forEachRequest(func(_ int, request *sunreachv1.WriteRequest) error { return load.send(request) })
	if recorded = load.listRecorded(); len(recorded) != len(load.acknowledged) {
		t.Fatalf("after the replay the world has %d of %d transfers", len(recorded), len(load.acknowledged))
	}
	load.waitForBalances(recorded)
	sunreach.runCommand("audit -d restored")
}
