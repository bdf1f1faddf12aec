package main

import (
	"context"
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
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// transientResponsePattern matches the responses that an election or a loaded machine causes.
var transientResponsePattern = regexp.MustCompile(`"code": ?"(unavailable|unknown|overloaded)"|OUTCOME_PENDING`)

// newHTTPCaller returns a function that sends a GET, or a POST of body, with a token of roleAndSubject.
// It repeats a request whose response is transient, as a client does.
func (s *shell) newHTTPCaller(roleAndSubject string) func(path, body string) string {
	address := s.loadWorld().ListRegionNodes(0)[0].HTTPAddress
	headers := [][]string{{"", "Authorization", "Bearer " + strings.TrimSpace(s.runCommand("token issue "+roleAndSubject))}}
	return func(path, body string) string {
		var response string
		waitForText(s.t, "is_final=true", func() string {
			response = curlRequest{"http://" + address + path, body, headers}.send(s.t)
			return fmt.Sprintf("%s is_final=%t", response, !transientResponsePattern.MatchString(response))
		})
		return response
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
	sunreach.runCommand("player grant europe:78 gold=800000003")
	sunreach.runCommand("player grant europe:77 gold=900000007")
	const path = "/v1/leaderboards/richest?currency=gold"
	service, player := sunreach.newHTTPCaller("game-server zone-1"), sunreach.newHTTPCaller("player europe:78")
	waitForText(t, "800000003", func() string { return service(path, "") })
	waitForText(t, "900000007", func() string { return service(path, "") })
	board := player(path, "")
	requireText(t, board, "900000007", false)
	requireText(t, board, `"rank":1,"player":"europe:77"`, true)
	requireText(t, board, "800000003", true)
	requireText(t, service(path, ""), "900000007", true)
}

func TestFutureDropIsPublicOnlyIfItsRequestSaysSo(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	operator, player := sunreach.newHTTPCaller("operator support"), sunreach.newHTTPCaller("player europe:2")
	opensAt := time.Now().Add(24 * time.Hour).UnixMicro()
	createDrop := func(key, fields string) string {
		return operator("/v1/write", fmt.Sprintf(`{"idempotency_key": %q, "create_drop": {
			"item": "sunblade", "currency": "gold", "price": 5, "stock_count": 5, "opens_at": %d%s}}`, key, opensAt, fields))
	}
	requireText(t, createDrop("drop", ""), "needs announces_at", true)
	requireText(t, createDrop("drop", fmt.Sprintf(`, "announces_now": true, "announces_at": %d`, opensAt)), "must be unset", true)
	id := findID(t, createDrop("drop", `, "announces_now": true`))
	requireText(t, player("/v1/drops/"+id, ""), "sunblade", true)
	// This is the command that an earlier release has recorded for a request without either field.
	requireText(t, createDrop("drop", ""), id, true)
}

func TestPlayerTokenLearnsNothingOfAHiddenDraw(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	service, player := sunreach.newHTTPCaller("game-server zone-1"), sunreach.newHTTPCaller("player europe:7")
	id := sunreach.readField("drop create sunblade --stock 1 --price 5 --draw 1m --key launch --creator europe:7 --announces-at opening --opens-at "+
		time.Now().Add(time.Hour).UTC().Format(time.RFC3339), "id")
	requireText(t, service("/v1/players/europe:7/requests/launch", ""), id, true)
	requireText(t, player("/v1/players/europe:7/requests/launch", ""), id, false)
	sunreach.runCommand("drop close " + id)
	waitForText(t, `"closed"`, func() string { return service("/v1/drops/"+id, "") })
	for _, shard := range sunreach.loadWorld().Regions.ListShards() {
		requireText(t, player(fmt.Sprintf("/v1/drops/%s/entries?page_token=%d", id, objectid.New(shard, objectid.Drop, 0)), ""), "drop_not_found", true)
	}
}

func TestNoPlayerTokenReadsAnErasedPlayer(t *testing.T) {
	t.Parallel()
	const erased, other = "europe:987654", "europe:102"
	sunreach := newShell(t)
	sunreach.startDev("--region europe")
	service, own, stranger := sunreach.newHTTPCaller("game-server zone-1"), sunreach.newHTTPCaller("player "+erased), sunreach.newHTTPCaller("player "+other)
	writeCount := 0
	write := func(operation string, arguments ...any) string {
		writeCount++
		response := service("/v1/write", fmt.Sprintf(`{"player": %q, "idempotency_key": "key-%d", "wait_ms": 10000, %s}`, erased, writeCount, fmt.Sprintf(operation, arguments...)))
		requireText(t, response, "OUTCOME_OK", true)
		return response
	}
	sunreach.runCommand("player grant " + erased + " gold=1000 iron_ore=10")
	sunreach.runCommand("player grant " + other + " gold=1")
	write(`"transfer": {"recipient": %q, "amounts": [{"asset": "gold", "quantity": 1}]}`, other)
	listing := findID(t, write(`"create_listing": {"item": {"asset": "iron_ore", "quantity": 1}, "currency": "gold", "unit_price": 25, "duration_ms": 600000}`))
	requireText(t, stranger("/v1/listings/"+listing, ""), erased, true)
	write(`"cancel_listing": {"listing_id": %q}`, listing)
	order := findID(t, write(`"create_order": {"side": "ORDER_SIDE_SELL", "asset": "iron_ore", "currency": "gold", "quantity": 1, "limit_unit_price": 9, "duration_ms": 600000}`))
	write(`"cancel_order": {"order_id": %q}`, order)
	trade := findID(t, write(`"open_trade": {"counterparty": %q, "duration_ms": 600000}`, other))
	write(`"cancel_trade": {"trade_id": %q}`, trade)
	draw := sunreach.readField("drop create sunblade --stock 1 --price 5 --draw 1h", "id")
	write(`"enter_draw": {"drop_id": %q}`, draw)
	sunreach.runCommand("drop close " + draw)
	waitForText(t, "sold_out", func() string { return service("/v1/drops/"+draw, "") })
	entriesPath := fmt.Sprintf("/v1/drops/%s/entries?page_token=%d", draw, objectid.New(sunreach.findPlayerShard(erased), objectid.Drop, 0))
	sharedPaths := []string{"/v1/players/" + other + "/ledger", "/v1/trades/" + trade, entriesPath}
	for _, path := range sharedPaths {
		waitForText(t, erased, func() string { return stranger(path, "") })
	}
	waitForText(t, "OUTCOME_OK", func() string {
		output, _, _ := sunreach.tryCommand("player erase " + erased + " --confirm " + erased)
		return output
	})

	for _, path := range append(sharedPaths, "/v1/listings/"+listing) {
		requireText(t, waitForText(t, `"hidden"`, func() string { return stranger(path, "") }), erased, false)
		requireText(t, service(path, ""), erased, true)
	}
	for _, path := range []string{"/v1/listings/" + listing, "/v1/trades/" + trade, "/v1/orders/" + order, "/v1/players/" + erased + "/requests/key-1"} {
		requireText(t, own(path, ""), "player_erased", true)
	}
}

func (s *shell) findPlayerShard(name string) topology.ShardID {
	layout := s.loadWorld().Regions
	id, err := layout.ParsePlayer(name)
	if err != nil {
		s.t.Fatal(err)
	}
	return layout.GetShardMap().GetPlayerShard(id)
}

func TestRoundedSerialInAStringNamesNoOtherItem(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	sunreach.startDev("--region europe --region oceania")
	firstSerial, err := strconv.ParseUint(sunreach.readField("player grant oceania:77 sunblade=1000", "serial"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	serial, call := (firstSerial+500)|1, sunreach.newHTTPCaller("game-server zone-1")
	call("/v1/write", fmt.Sprintf(`{"player": "oceania:77", "idempotency_key": "sink",
		"sink": {"reason": "craft", "amounts": [{"asset": "sunblade", "quantity": 1, "serial": "%d"}]}}`, uint64(float64(serial))))
	requireText(t, call(fmt.Sprintf("/v1/items/%d", serial), ""), `"destroyed"`, true)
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
		requireText(t, fmt.Sprint(openExport(history)), "its share of the node's 22 ledger exports", true)
	}
}
