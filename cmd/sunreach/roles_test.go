package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
)

// newHTTPCaller returns a function that sends a GET, or a POST of body, with a token of roleAndSubject.
func (s *shell) newHTTPCaller(roleAndSubject string) func(path, body string) string {
	address := s.loadWorld().ListRegionNodes(0)[0].HTTPAddress
	headers := [][]string{{"", "Authorization", "Bearer " + strings.TrimSpace(s.runCommand("token issue "+roleAndSubject))}}
	return func(path, body string) string {
		return curlRequest{"http://" + address + path, body, headers}.send(s.t)
	}
}

func (s *shell) connectHistory(roleAndSubject string) sunreachv1.HistoryServiceClient {
	token := strings.TrimSpace(s.runCommand("token issue " + roleAndSubject))
	connection, err := client.Dial(s.loadWorld().ListRegionNodes(0)[0].GRPCAddress, client.Options{Token: token})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = connection.Close() })
	return sunreachv1.NewHistoryServiceClient(connection)
}

func formatCauses(entries []*sunreachv1.LedgerEntry) string {
	var causes []string
	for _, entry := range entries {
		causes = append(causes, entry.GetKind()+"/"+entry.GetReason()+"/"+entry.GetService())
	}
	return strings.Join(causes, ", ")
}

func TestPlayerTokenReadsNoSubjectAndNoReasonOfAnOperator(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	gameServer, player := sunreach.newHTTPCaller("game-server zone-1"), sunreach.newHTTPCaller("player europe:77")
	asOperator := " --token " + strings.TrimSpace(sunreach.runCommand("token issue operator alice.smith"))
	requireText(t, gameServer("/v1/write", `{"player": "europe:77", "idempotency_key": "loot",
		"mint": {"reason": "loot", "amounts": [{"asset": "gold", "quantity": 100}]}}`), "OUTCOME_OK", true)
	requireText(t, player("/v1/write", `{"player": "europe:77", "idempotency_key": "gift",
		"transfer": {"recipient": "europe:1", "amounts": [{"asset": "gold", "quantity": 1}]}}`), "OUTCOME_OK", true)
	sunreach.runCommand("player grant europe:77 gold=5 --reason case_76" + asOperator)
	sunreach.runCommand("player compensate europe:77 --sink gold=1 --reason case_77 --entry " + findID(t, gameServer("/v1/players/europe:77/ledger", "")) + asOperator)
	sunreach.runCommand("player freeze europe:77" + asOperator)

	// The service reads last, because the node shares entries between callers.
	for _, reader := range [][2]string{
		{"player europe:77", "mint/loot/service, sent//player, mint/operator/service, sink/operator/service, operator/operator/service"},
		{"game-server zone-1", "mint/loot/zone-1, sent//player, mint/case_76/alice.smith, sink/case_77/alice.smith, operator/freeze_player frozen=true/alice.smith"},
	} {
		history, expected := sunreach.connectHistory(reader[0]), reader[1]
		page, err := history.ListLedgerEntries(ctx, &sunreachv1.ListLedgerEntriesRequest{Player: "europe:77"}, grpc.WaitForReady(true))
		if slices.Reverse(page.GetEntries()); formatCauses(page.GetEntries()) != expected {
			t.Errorf("the ledger of %s is %q with err=%v, expected %q", reader[0], formatCauses(page.GetEntries()), err, expected)
		}
		events, err := history.StreamEvents(ctx, &sunreachv1.StreamEventsRequest{Players: []string{"europe:77"}, AfterVersions: map[string]uint64{"europe:77": 0}})
		var streamed []*sunreachv1.LedgerEntry
		for err == nil && len(streamed) < len(page.GetEntries()) {
			var batch *sunreachv1.LedgerBatch
			batch, err = events.Recv()
			streamed = append(streamed, batch.GetEntries()...)
		}
		if formatCauses(streamed) != expected {
			t.Errorf("the events of %s are %q with err=%v, expected %q", reader[0], formatCauses(streamed), err, expected)
		}
	}
	ledger := player("/v1/players/europe:77/ledger", "")
	requireText(t, ledger, `"loot"`, true)
	requireText(t, ledger, "alice", false)
	requireText(t, ledger, "case_", false)
}

func TestPlayerTokenReadsNoBalanceOfAnotherPlayer(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	sunreach.runCommand("player grant europe:77 gold=900000007")
	const path = "/v1/leaderboards/richest?currency=gold"
	service, player := sunreach.newHTTPCaller("game-server zone-1"), sunreach.newHTTPCaller("player europe:2")
	waitForText(t, "900000007", func() string { return service(path, "") })
	var failure error
	if strings.Contains(player(path, ""), "900000007") {
		failure = errors.New("the token of europe:2 reads the balance of europe:77")
	}
	expectedfailure.Require(t, "defaults-1", failure)
}

func TestFutureDropIsHiddenByDefault(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	created := sunreach.newHTTPCaller("operator support")("/v1/write", fmt.Sprintf(`{"idempotency_key": "drop", "create_drop": {
		"item": "sunblade", "currency": "gold", "price": 5, "stock_count": 5, "opens_at": %d}}`, time.Now().Add(24*time.Hour).UnixMicro()))
	var failure error
	if !strings.Contains(created, "announces_at") && strings.Contains(sunreach.newHTTPCaller("player europe:2")("/v1/drops/"+findID(t, created), ""), "sunblade") {
		failure = errors.New("a player token reads a drop that opens in a day and was created without announces_at")
	}
	expectedfailure.Require(t, "defaults-2", failure)
}

func TestRoundedSerialInAStringNamesNoOtherItem(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	firstSerial, err := strconv.ParseUint(sunreach.readField("player grant oceania:77 sunblade=1000", "serial"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	serial := (firstSerial + 500) | 1
	response := sunreach.newHTTPCaller("game-server zone-1")("/v1/write", fmt.Sprintf(`{"player": "oceania:77", "idempotency_key": "sink",
		"sink": {"reason": "craft", "amounts": [{"asset": "sunblade", "quantity": 1, "serial": "%d"}]}}`, uint64(float64(serial))))
	var failure error
	if strings.Contains(response, "OUTCOME_OK") {
		failure = fmt.Errorf("serial=%d was rounded to %d, and that item was destroyed", serial, uint64(float64(serial)))
	}
	expectedfailure.Require(t, "defaults-3", failure)
}

func findID(t *testing.T, response string) string {
	t.Helper()
	match := regexp.MustCompile(`"id":\s*"(\d+)"`).FindStringSubmatch(response)
	if match == nil {
		t.Fatalf("expected an id in:\n%s", response)
	}
	return match[1]
}

func TestExportsOfAReadOnlyTokenDoNotLockAnOperatorOut(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	openExport := func(history sunreachv1.HistoryServiceClient) error {
		export, err := history.ExportLedger(ctx, &sunreachv1.ExportLedgerRequest{Follow: true})
		if err == nil {
			_, err = export.Recv()
		}
		return err
	}
	for _, roleAndSubject := range []string{"read-only dashboard", "operator support"} {
		history := sunreach.connectHistory(roleAndSubject)
		for index := range 16 {
			if err := openExport(history); err != nil {
				t.Fatalf("the export of %s at index=%d failed: %v", roleAndSubject, index, err)
			}
		}
		requireText(t, fmt.Sprint(openExport(history)), "16 ledger exports", true)
	}
}
