package checker

import (
	"bytes"
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

//go:embed testdata/history.txt
var correctHistory string

const testCatalog = `assets = [
  { id = 1, name = "gold", kind = "currency" },
  { id = 2, name = "ore", kind = "stackable" },
  { id = 3, name = "sword", kind = "unique" },
  { id = 77, name = "pass", kind = "stackable", soulbound = true },
]
market = { listing_deposit_basis_points = 1000, sale_fee_basis_points = 500 }
inventory = { capacity_slots = 4 }
`

var testLayout = topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func parseMessage[T any, Pointer interface {
	*T
	proto.Message
}](text string) Pointer {
	message := Pointer(new(T))
	return must(message, prototext.Unmarshal([]byte(text), message))
}

func parseInteger(text string) int64 { return must(strconv.ParseInt(text, 10, 64)) }

func parsePlayerState(words []string, assets *catalog.Catalog) *history.PlayerState {
	player := &history.PlayerState{Player: must(testLayout.ParsePlayer(words[0])), Version: uint64(parseInteger(words[1]))}
	for _, word := range words[2:] {
		if word == "pending" {
			player.PendingCount++
			continue
		}
		holding := history.Holding{Stack: history.Stack{Quantity: 1}}
		word, isBid := strings.CutPrefix(word, "bid:")
		if isBid {
			holding.Location = history.LocationLeadingBid
		}
		name, number, isStack := strings.Cut(word, "=")
		if isStack {
			holding.Quantity = parseInteger(number)
		} else {
			name, number, _ = strings.Cut(word, "#")
			holding.Serial = uint64(parseInteger(number))
		}
		holding.Asset = uint32(assets.FindAsset(name).ID)
		player.Holdings = append(player.Holdings, holding)
	}
	return player
}

// checkText checks a history in the format of testdata/history.txt. Further
// kinds of line are "initial", which precedes a player or object line, "audit
// MESSAGE", "in_transit PLAYER GOLD", "operator_action", "gap SHARD", "restore SHARD AT", "clock_step DURATION AFTER" and "bystander_p99_ms VALUE".
func checkText(text string) *Report { return checkTextAtVersion(format.OldestServing, text) }

func checkTextAtVersion(version format.Version, text string) *Report {
	var output bytes.Buffer
	recorder, assets := history.NewRecorder(&output), must(catalog.Parse([]byte(testCatalog)))
	recorder.RecordSetup(history.Setup{Layout: testLayout, ClusterVersion: version, Catalog: []byte(testCatalog), Population: history.Population{
		PlayerCounts: []uint64{2, 1}, Balances: []history.Stack{{Asset: 1, Quantity: 1000}},
	}})
	writer, dump := recorder.NewWriter(), history.Dump{Phase: history.PhaseFinal, Cut: 9_000_000, Catalog: assets.Append(nil)}
	for line := range strings.Lines(text) {
		phase := history.PhaseFinal
		line, isInitial := strings.CutPrefix(line, "initial ")
		if isInitial {
			phase = history.PhaseInitial
			recorder.RecordDump(history.Dump{Phase: phase, Catalog: dump.Catalog})
		}
		fields := strings.Split(line, "|")
		words := append(strings.Fields(fields[0]), "#")
		switch words[0] {
		case "write", "repeat", "read":
			call := history.Call{Invoked: hlc.Timestamp(parseInteger(words[1])), Completed: hlc.Timestamp(parseInteger(words[2])), IsRepeat: words[0] == "repeat"}
			if words[0] == "read" {
				writer.RecordRead(parseMessage[sunreachv1.ReadRequest](fields[1]), parseMessage[sunreachv1.ReadResponse](fields[2]), call.Invoked, call.Completed)
			} else {
				writer.RecordWrite(parseMessage[sunreachv1.WriteRequest](fields[1]), parseMessage[sunreachv1.WriteResponse](fields[2]), call)
			}
		case "player":
			writer.RecordPlayer(phase, parsePlayerState(words[1:len(words)-1], assets))
		case "object":
			writer.RecordObject(phase, parseMessage[sunreachv1.ReadResponse](fields[1]))
		case "audit":
			dump.AuditViolations = append(dump.AuditViolations, line)
		case "in_transit":
			stack := history.Stack{Asset: 1, Quantity: parseInteger(words[2])}
			dump.InTransit = append(dump.InTransit, history.Delivery{Player: must(testLayout.ParsePlayer(words[1])), Stack: stack, IsTransfer: true})
		case "gap":
			dump.ShardsWithGaps = append(dump.ShardsWithGaps, topology.ShardID(parseInteger(words[1])))
		case "restore":
			recorder.RecordCellRestore(history.CellRestore{Shards: []topology.ShardID{topology.ShardID(parseInteger(words[1]))}, At: hlc.Timestamp(parseInteger(words[2]))})
		case "operator_action":
			dump.OperatorActionCount++
		case "clock_step":
			recorder.RecordClockStep(must(time.ParseDuration(words[1])), hlc.Timestamp(parseInteger(words[2])))
		case "bystander_p99_ms":
			recorder.RecordMeasurement(history.Measurement{Guarantee: "G9", Name: words[0], Value: float64(parseInteger(words[1])), Limit: 150})
		}
	}
	writer.Flush()
	recorder.RecordDump(dump)
	return must(Check(must(history.Open(bytes.NewReader(output.Bytes()), int64(output.Len()))), 3))
}

func TestCorrectHistoryPasses(t *testing.T) {
	report := checkText(correctHistory)
	if report.ViolationCount != 0 || report.UndeterminedPlayerCount != 0 || report.PlayerCount != 4 || report.DropSoldCount != 2 || report.DropStockCount != 3 {
		t.Errorf("report = %+v", report)
	}
}

// plantedDefects replace the one occurrence of a string in the correct history.
var plantedDefects = []struct{ name, original, replacement, expected string }{
	{"lost version", "player east:2 14", "player east:2 13", "G1: below acknowledged version=14"},
	{"lost player", "player east:0 1\n", "", "G1: player=east:0 with acknowledged version=1 is not in"},
	{"lost seeded player", "player east:2 14", "#", "G1: has 2 seeded players, expected 3"},
	{"lost listing", "object | listing{listing_id:1 ", "#", "G1: listing=1: it is not in the final state"},
	{"lost drop", "object | drop{", "#", "G1: drop=3 is not in the final state"},
	{"lost trade", "object | trade{", "#", "G1: trade=5 is not in the final state"},
	{"lost key", "request_status{outcome:OUTCOME_OK timestamp:45 version:3}", `error{code:"key_not_found"}`, "G1: did not find a decided key"},
	{"reused listing ID", "timestamp:205 id:2", "timestamp:205 id:1", "G1: listing=1 was created twice"},

	{"oversold stack", `outcome:OUTCOME_REJECTED version:3 error{code:"insufficient_quantity"}`, "outcome:OUTCOME_OK version:3 timestamp:135 price:60", "G2: exceeds the stock"},
	{"false insufficient_quantity", `"late" buy{listing_id:1 quantity:3`, `"late" buy{listing_id:1 quantity:2`, "G2: insufficient_quantity was never true"},
	{"overcharged buy", "timestamp:125 price:60", "timestamp:125 price:75", "G2: breaks the terms"},
	{"oversold drop", `outcome:OUTCOME_REJECTED version:8 error{code:"sold_out"}`, "outcome:OUTCOME_OK version:8 serial:82 price:50", "G2: stock_count=2, 3 purchases"},
	{"serial sold twice", "serial:81 price:50", "serial:80 price:50", "G2: sold a serial twice"},
	{"sold_out with stock left", "stock_count:2", "stock_count:3", "G2: sold 2 in the end"},
	{"premature sold_out", "write 2021 2050", "write 2041 2050", "G2: answered sold_out after 1 claims"},
	{"player limit", `player:"west:1" idempotency_key:"copy"`, `player:"east:1" idempotency_key:"again"`, "G2: more than player_limit=1"},

	{"lost credit", "gold=750", "gold=650", "G3: player=west:1 has a final inventory that its results do not explain: asset=gold serial=0 actual-expected=-100"},
	{"duplicated item", "ore=4 sword#80", "ore=4 sword#80 sword#70", "G3: asset=sword serial=70 actual-expected=+1"},
	{"swapped serial", "ore=4 sword#80", "ore=4 sword#81", "G3: serial=80 actual-expected=-1"},
	{"fee not charged", "gold=1127", "gold=1130", "G3: actual-expected=+3"},
	{"transfer not returned", "gold=1127", "gold=1120", "G3: actual-expected=-7"},
	{"unrequested listing", "player east:0 1\n", "object | listing{listing_id:9 state:LISTING_STATE_OPEN}\n", "G3: listing=9 has accepted requests or a final state"},
	{"failed audit", "player east:0 1\n", "audit replicas differ\n", "G3: replicas differ"},

	{"second execution", "timestamp:45 version:3 outcome", "timestamp:51 version:4 outcome", "G4: one key has two results"},
	{"pending after decision", "timestamp:45 version:3 outcome:OUTCOME_OK", "outcome:OUTCOME_PENDING", "G4: pending again"},
	{"refusal after decision", "timestamp:45 version:3 outcome:OUTCOME_OK", `outcome:OUTCOME_REFUSED error{code:"region_unreachable" region:"west"}`, "G4: refused by its shard"},
	{"conflict not detected", `outcome:OUTCOME_ERROR error{code:"key_conflict"}`, "outcome:OUTCOME_OK version:3 timestamp:45", "G4: two payloads"},
	{"false conflict", `amounts{asset:"gold" quantity:5}}`, `amounts{asset:"gold" quantity:100}}`, "G4: key_conflict for the recorded payload"},

	{"wrong winner", `highest_bid:200 highest_bidder:"west:1"`, `highest_bid:150 highest_bidder:"east:2"`, "G5: its final state is wrong"},
	{"low bid accepted", "amount:200}", "amount:155}", "G5: a bid below the minimum"},
	{"late bid accepted", "version:8 timestamp:245", "version:8 timestamp:1205", "G5: after the listing had ended"},
	{"false bid_too_low", "amount:159}", "amount:210}", "G5: bid_too_low was never true"},
	{"early close", "closes_at:1205", "closes_at:9000001", "G5: ended before its closing time"},
	{"leaked hold", "bid:gold=30", "bid:gold=180", "G5: held funds that differ"},

	{"stale player", `player{version:3 available{asset:"gold" quantity:900}}`, `player{version:2 available{asset:"gold" quantity:1000}}`, "G6: player=east:1: a call"},
	{"wrong balance", `available{asset:"gold" quantity:900}`, `available{asset:"gold" quantity:950}`, "G6: shows a balance that the earlier answers contradict"},
	{"overdraft", `available{asset:"gold" quantity:1000}`, `available{asset:"gold" quantity:99}`, "G6: spent more than the balance"},
	{"stale listing", "| listing{state:LISTING_STATE_OPEN item{quantity:2}}", "| listing{state:LISTING_STATE_OPEN item{quantity:5}}", "G6: listing=1: a call"},
	{"invented listing state", "| listing{state:LISTING_STATE_OPEN item{quantity:2}}", "| listing{state:LISTING_STATE_OPEN item{quantity:4}}", "G6: never had"},
	{"unseen own listing", "| listing{state:LISTING_STATE_OPEN item{quantity:2}}", `| error{code:"listing_not_found"}`, "G6: listing=1: a call"},
	{"false drop_not_found", `error{code:"sold_out"}`, `error{code:"drop_not_found"}`, "G6: version of drop=3: a call"},
	{
		"false listing_not_found for a drop's auction", `buy_drop{drop_id:3} | outcome:OUTCOME_REJECTED version:8 error{code:"sold_out"}`,
		`bid{listing_id:4 currency:"gold" amount:5} | outcome:OUTCOME_REJECTED version:8 error{code:"listing_not_found"}`, "G6: listing=4: a call",
	},
	{"search older than its token", `consistency_token:"2x"`, `consistency_token:"3h"`, "G6: older than its token"},
	{"search older than its watermark", `"3g" listing_page{`, `"3g" listing_page{watermarks:125 `, "G6: older than its token or watermark"},
	{"search newer than its token", `consistency_token:"4m"`, `consistency_token:"4k"`, "G6: newer than the token"},
	{"search without own listing", `listings{listing_id:6 state:LISTING_STATE_OPEN item{asset:"ore" quantity:1} unit_price:2}`, "", "G6: but lacks {id:6"},
	{"search shows another item type", `assets:"ore" consistency_token:"2x"`, `assets:"sword" consistency_token:"2x"`, "rules: does not match its assets"},
	{"search ignores the name", `name:"OR"`, `name:"sword"`, "rules: does not match its name"},
	{"search ignores the category", `name:"OR"`, `category:"wood"`, "rules: does not match its category"},
	{"search ignores a filter", `name:"OR"`, `filters:"level:1.."`, "rules: does not match its filters"},
	{"search ignores the currency", `name:"OR"`, `currency:"gems"`, "rules: does not match its currency"},
	{"search ignores the price range", "min_unit_price:2", "min_unit_price:3", "rules: does not match its price range"},
	{"search ignores the type", `type:"fixed_price"`, `type:"auction"`, "rules: does not match its type"},
	{"search ignores the region", `{region:"east" name`, `{region:"west" name`, "rules: does not match its region"},
	{"search ignores the order", `order:"price_descending"`, `order:"price"`, "rules: out of order at index=1"},
	{"another seller's listing", `listings{seller:"east:1"`, `listings{seller:"east:2"`, "rules: the listings of player=east:1 include"},
	{"stale own listing", "listing_id:1 item{quantity:2}", "listing_id:1 item{quantity:5}", "G6: listing=1: a call"},
	{"gap in a ledger page", "balance:893", "balance:890", "G3: does not follow balance=900"},
	{"repeated ledger entry", "entries{id:9", "entries{id:4", "G3: repeated or out of order"},
	{"another player's ledger entry", `id:9 player:"east:1"`, `id:9 player:"east:2"`, "G3: is of another player"},
	{"stale watch", "watch_drop{id:3} | drop{version:1}", `watch_drop{id:3} | error{code:"drop_not_found"}`, "G6: version of drop=3: a call"},
	{"rejection from the future", "amount:159}", "amount:160}", "G6: listing=2: a call"},
	{"stale lease accepted", `"repair" lease_epoch:2`, `"repair" lease_epoch:1`, "G6: succeeded with a stale lease"},
	{"expected_version ignored", "expected_version:12", "expected_version:11", "G6: other than expected_version"},
	{"freeze ignored", `outcome:OUTCOME_REJECTED version:14 error{code:"player_frozen"}`, "outcome:OUTCOME_OK version:15", "G6: contradicts the freeze"},

	{"undelivered transfer", "gold=750 ore=3 sword#70 sword#71 sword#81", "gold=650 ore=3 sword#70 sword#71 sword#81\nin_transit west:1 100", "G7: has not arrived"},
	{"unmarked stale region", "as_of:5 stale:true", "as_of:5", "G7: does not mark"},
	{"unmarked stale entry", "score:8 stale:true", "score:8", "G7: is not marked as its region is"},
	{"undecided request", "outcome:OUTCOME_OK version:10 timestamp:2065", "outcome:OUTCOME_PENDING", "G7: has no final result"},
	{"request pending for ever", "bid:gold=30", "bid:gold=30 pending", "G7: has 1 pending requests"},

	{"refusal with an effect", "gold=750 ore=3", "gold=730 ore=4", "G8: a refused request of this player may have had an effect"},
	{"unnamed region", ` region:"east"`, "", "G8: names no region"},

	{"unsorted leaderboard", "score:9", "score:7", "rules: is out of order"},
	{"wrong deposit", "id:1 deposit:10", "id:1 deposit:11", "rules: the deposit is not"},
	{"false insufficient_funds", "quantity:901", "quantity:900", "rules: with sufficient funds"},
	{"capacity exceeded", "gold=750", "gold=750 sword#5", "rules: uses 5 slots"},
	{"changed offer confirmed", "confirm_trade{offer_version:2", "confirm_trade{offer_version:1", "rules: trade=5 in state"},
	{"trade not committed", `state:"committed"`, `state:"cancelled"`, "rules: trade=5 has final state"},
}

func TestPlantedDefectsAreFound(t *testing.T) {
	for _, defect := range plantedDefects {
		t.Run(defect.name, func(t *testing.T) {
			if count := strings.Count(correctHistory, defect.original); count != 1 {
				t.Fatalf("the history contains %q %d times, expected once", defect.original, count)
			}
			report := checkText(strings.Replace(correctHistory, defect.original, defect.replacement, 1))
			guarantee, message, _ := strings.Cut(defect.expected, ": ")
			if !slices.ContainsFunc(report.Violations, func(violation Violation) bool {
				return violation.Guarantee == Guarantee(guarantee) && strings.Contains(violation.Message, message)
			}) {
				t.Errorf("violations = %q, expected %q", report.Violations, defect.expected)
			}
		})
	}
}

func TestSearchMayLackOnlyListingsThatHaveEnded(t *testing.T) {
	// Listing 8 is created at 4 s, is partly sold at 4.5 s, and expires at 8 s.
	const text = `initial player east:7 3 ore=2
initial player east:8 3 gold=1
write 3999000 4001000 | player:"east:7" idempotency_key:"a" create_listing{item{asset:"ore" quantity:2} currency:"gold" unit_price:1 duration_ms:4000} | outcome:OUTCOME_OK version:4 timestamp:4000000 id:8
write 4499000 4501000 | player:"east:8" idempotency_key:"b" buy{listing_id:8 quantity:1 currency:"gold" max_unit_price:1} | outcome:OUTCOME_OK version:4 timestamp:4500000 price:1
read %[1]d %[1]d | search_listings{assets:"ore" max_unit_price:1} | consistency_token:"%[2]s" listing_page{watermarks:4000000}
clock_step %[3]s
object | listing{listing_id:8 state:LISTING_STATE_EXPIRED item{quantity:1} closes_at:8000000}
player east:7 6 ore=1
player east:8 4 ore=1
`
	for _, testCase := range []struct {
		name               string
		completed, covered int64
		clockStep          string
		expectedCount      int
	}{
		{"expired", 8_100_000, 8_000_000, "0s 0", 0},
		{"token does not cover the expiry", 8_100_000, 7_999_999, "0s 0", 1},
		{"expired early", 5_000_000, 8_000_000, "0s 0", 1},
		{"expired early by more than the clock's step", 5_000_000, 8_000_000, "1900ms 0", 1},
		{"expired during a suspension", 5_000_000, 8_000_000, "3s 4900000", 0},
		{"expired early before a suspension", 5_000_000, 8_000_000, "3s 5100000", 1},
		{"token does not cover the expiry after a suspension", 5_000_000, 7_999_999, "3s 0", 1},
	} {
		report := checkText(correctHistory + fmt.Sprintf(text, testCase.completed, strconv.FormatInt(testCase.covered, 36), testCase.clockStep))
		if report.ViolationCount != testCase.expectedCount || testCase.expectedCount > 0 && !strings.Contains(report.Violations[0].Message, "but lacks {id:8") {
			t.Errorf("%s: violations = %q, expected %d for listing 8", testCase.name, report.Violations, testCase.expectedCount)
		}
	}
}

func TestInitialStateIsSettledLikeTheHistory(t *testing.T) {
	// An auction from before the run closes during it: 200 less the fee, plus the deposit of 10.
	const text = `initial player east:7 3 gold=5
initial player west:7 4 bid:gold=200
initial object | listing{listing_id:8 state:LISTING_STATE_OPEN seller:"east:7" item{asset:"ore" quantity:2} currency:"gold" auction{starting_bid:100} highest_bid:200 highest_bidder:"west:7" history{}}
object | listing{listing_id:8 state:LISTING_STATE_SOLD highest_bid:200 highest_bidder:"west:7" closes_at:500}
player west:7 5 ore=2
player east:7 4 gold=`
	for gold, expectedCount := range map[int]int{205: 0, 195: 1} {
		if report := checkText(fmt.Sprint(correctHistory, text, gold)); report.ViolationCount != expectedCount {
			t.Errorf("with gold=%d, violations = %q, expected %d", gold, report.Violations, expectedCount)
		}
	}
}

func TestLatencyLimitIsReportedApartFromSafety(t *testing.T) {
	for value, expected := range map[int]string{149: "held, bystander_p99_ms=149.0", 151: "EXCEEDED, bystander_p99_ms=151.0"} {
		report := checkText(fmt.Sprint(correctHistory, "bystander_p99_ms ", value))
		var text strings.Builder
		if err := report.WriteText(&text); err != nil || report.ViolationCount != 0 || !strings.Contains(text.String(), expected) {
			t.Errorf("the report has error %v and text:\n%s\nexpected %q", err, &text, expected)
		}
	}
}

func TestStreamVerifierFindsWrongEntries(t *testing.T) {
	const first = `entries{id:1 player:"east:1" version:1 holding:"available" asset:"gold" quantity:5 balance:5}`
	for second, expected := range map[string]string{
		`id:2 player:"east:1" version:2 holding:"available" asset:"gold" quantity:3 balance:8`: "<nil>",
		`id:3 player:"east:1" version:3 holding:"available" asset:"gold" quantity:3 balance:9`: "does not follow balance=5",
		`id:1 player:"east:1" version:1`: "repeated or out of order",
		`id:2 player:"east:2" version:2`: "of another player",
	} {
		batch := parseMessage[sunreachv1.LedgerBatch](first + "entries{" + second + "}")
		if err := NewStreamVerifier([]string{"east:1"}, "gold").CheckEntries(batch.Entries); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("second entry {%s} gave error %v, expected %q", second, err, expected)
		}
	}
}
