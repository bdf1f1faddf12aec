package server_test

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

const transferJSON = `{"player": "europe:1", "transfer": {"recipient": "europe:2", "amounts": [{"asset": "gold", "quantity": 5}]}}`

// httpResult is a response with the fields that every failure has.
type httpResult struct {
	status  int
	header  http.Header
	body    string
	Outcome string
	Error   struct{ Code, Message string }
}

// sendHTTP sends a POST if body is not empty. headers alternate names and values.
func sendHTTP(t *testing.T, world *servertest.World, path, body string, headers ...string) httpResult {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+world.Nodes[0].HTTPAddress+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+world.Token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	result := httpResult{status: response.StatusCode, header: response.Header, body: string(data)}
	if err != nil || len(data) > 0 && json.NewDecoder(strings.NewReader(result.body)).Decode(&result) != nil {
		t.Fatalf("%s %s: body %q is not a JSON object: %v", method, path, data, err)
	}
	return result
}

func TestHTTPStatusReflectsOutcome(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for code, expected := range map[command.Code]int{
		command.CodeOK: 200, command.CodePending: 202, command.CodeSoldOut: 409, command.CodeListingNotFound: 404,
		command.CodeKeyConflict: 422, command.CodeOverloaded: 429, command.CodeRegionUnreachable: 503, command.CodeUnknown: 504,
	} {
		world.SetScript(servertest.AnswerCode(code))
		result := sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", "k")
		hasRetryAfter := result.header.Get("Retry-After") == "1"
		if result.status != expected || hasRetryAfter != (code.Outcome() == command.OutcomeRefused) || result.header.Get("Content-Type") != "application/json" {
			t.Errorf("code %v: response = %+v, expected status %d", code, result, expected)
		}
	}
}

func TestHTTPResponseSaysWhetherTheNodeIsImpaired(t *testing.T) {
	for isImpaired, expected := range map[bool]string{false: "", true: "true"} {
		world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerOK, Configure: func(config *server.Config) {
			config.IsImpaired = func() bool { return isImpaired }
		}})
		header := sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", "k", "Origin", "https://game.invalid").header
		if header.Get("Sunreach-Impaired") != expected || !strings.Contains(header.Get("Access-Control-Expose-Headers"), "Sunreach-Impaired") ||
			!strings.Contains(header.Get("Access-Control-Expose-Headers"), "Date") {
			t.Errorf("header=%v; expected Sunreach-Impaired=%q, exposed to browsers with Date", header, expected)
		}
	}
}

// Clients date their keys by it, and shards judge those by the cell's time.
func TestDateHeaderHasTheTimeOfTheCell(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerOK})
	world.Nodes[0].CellTimeLead.Store(int64(-time.Hour))
	date, err := http.ParseTime(sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", "k").header.Get("Date"))
	if err != nil || time.Since(date) < time.Hour {
		t.Errorf("Date=%v with error=%v, expected an hour before the wall clock", date, err)
	}
}

func TestIdempotencyKeyIsTheSameInHeaderBodyAndPath(t *testing.T) {
	keys := make(chan command.KeyID, 1)
	player := topology.PlayerID{Account: 1}
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if call.Query != nil {
			keys <- command.NewKeyID(player, call.Query.GetGetRequestStatus().GetIdempotencyKey())
		} else {
			keys <- command.Peek(call.Command).Key
		}
		return servertest.AnswerCode(command.CodeKeyNotFound)(node, call)
	}})
	for _, key := range []string{"receipt/7:a b", "100%25"} {
		for _, request := range [][]string{
			{"/v1/write", transferJSON, "Idempotency-Key", key},
			{"/v1/write", transferJSON, "Idempotency-Key", `"` + key + `"`},
			{"/v1/write", `{"idempotency_key": "` + key + `",` + transferJSON[1:]},
			{"/v1/players/europe:1/requests/" + url.PathEscape(key), ""},
		} {
			if result := sendHTTP(t, world, request[0], request[1], request[2:]...); len(keys) == 0 || <-keys != command.NewKeyID(player, key) {
				t.Errorf("request %q did not reach the backend with key %q: %s", request, key, result.body)
			}
		}
	}
}

func TestHTTPInputErrorsNameTheCause(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for _, testCase := range []struct {
		path, body string
		status     int
		expected   string
	}{
		{"/v1/write", `{"playr": "europe:1"}`, 400, `unknown field "playr"`},
		{"/v1/write", `{"player": `, 400, "unexpected EOF"},
		{"/v1/write", strings.Replace(transferJSON, "5", "1.5", 1), 400, "1.5"},
		{"/v1/write", `{"idempotency_key": "other",` + transferJSON[1:], 400, `differs from the Idempotency-Key header "k"`},
		{"/v1/write", `{"player": "` + strings.Repeat("x", 4<<20) + `"}`, 400, "too large"},
		{"/v1/players/europe:x", "", 400, `player="europe:x"`},
		{"/v1/players/europe:1?page_size=10001", "", 400, "page_size=10001 must be at most 10000"},
		{"/v1/players/europe:1?pagesize=5", "", 400, `"pagesize"`},
		{"/v1/listings/abc", "", 400, `listing_id="abc" is not an integer`},
		{"/v1/listings/1.1543288794904005e+18", "", 400, "listing_id=1.1543288794904005e+18 is a floating-point number"},
		{"/v1/players/europe:1?pageSize=1e18", "", 400, "page_size=1e18 is a floating-point number"},
		{"/v1/batch", `{"read_ids": [1], "reads": [{"get_listing": {"listing_id": "1e18"}}]}`, 400, `reads[0].get_listing.listing_id="1e18" is a floating-point number`},
		{"/v1/batch", `{"read_ids": [1], "reads": [{"get_listing": {"listing_id": 1154328879490400500}}]}`, 400, "may be another ID rounded to a double"},
		{"/v1/write", `{"player": "europe:1", "create_player": [1]}`, 400, "create_player=[1] is not an object"},
		{"/v1/write", "", 405, "is not a route"},
		{"/v1/absent", "", 404, "is not a route"},
	} {
		result := sendHTTP(t, world, testCase.path, testCase.body, "Idempotency-Key", "k")
		if result.status != testCase.status || result.Outcome != "OUTCOME_ERROR" || !strings.Contains(result.Error.Message, testCase.expected) {
			t.Errorf("%s %.60s: response = %d %s; expected %d with %q", testCase.path, testCase.body, result.status, result.body, testCase.status, testCase.expected)
		}
	}
}

func TestEmptyArrayIsAnEmptyOperation(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	if result := sendHTTP(t, world, "/v1/write", `{"player": "europe:1", "idempotency_key": "k", "create_player": []}`); result.Outcome != "OUTCOME_OK" {
		t.Errorf("response = %d %s, expected OUTCOME_OK", result.status, result.body)
	}
}

func TestIDInAPathIsDecimal(t *testing.T) {
	ids := make(chan uint64, 1)
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		ids <- call.Query.GetGetListing().GetListingId()
		return servertest.AnswerCode(command.CodeListingNotFound)(node, call)
	}})
	if result := sendHTTP(t, world, "/v1/listings/011", ""); len(ids) == 0 || <-ids != 11 {
		t.Errorf("response = %d %s, expected a read of listing 11", result.status, result.body)
	}
}

func TestNonASCIIKeyHeaderIsRejected(t *testing.T) {
	result := sendHTTP(t, servertest.Start(t, servertest.Options{NodeCount: 1}), "/v1/write", transferJSON, "Idempotency-Key", "clé")
	if result.status != http.StatusBadRequest || !strings.Contains(result.Error.Message, "not printable ASCII") {
		t.Fatalf("response = %d %s, expected 400 with the cause", result.status, result.body)
	}
}

func TestOpenAPIDocumentIsServed(t *testing.T) {
	result := sendHTTP(t, servertest.Start(t, servertest.Options{NodeCount: 1}), "/openapi.json", "")
	if result.status != http.StatusOK || !strings.Contains(result.body, `"/v1/write"`) || !strings.Contains(result.body, `"openapi": "3.`) {
		t.Fatalf("response = %d %.100s, expected an OpenAPI 3 document", result.status, result.body)
	}
}

func TestDebugLogHasTheKeyAndTheResult(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "log")
	logFile, err := os.Create(logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Configure: func(config *server.Config) {
		config.Logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}})
	sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", "receipt 7")
	expected := regexp.MustCompile(`key_id=\w{32} player=europe:1 idempotency_key="receipt 7" operation=transfer caller=tester\n.*key_id=\w{32} code=ok`)
	if records, err := os.ReadFile(logPath); err != nil || !expected.Match(records) {
		t.Fatalf("log = %q, %v; expected a match of %v", records, err, expected)
	}
}

func TestHTTPBatchAnswersEveryRequest(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		servertest.AnswerOK(node, call)
		if call.Query == nil {
			time.AfterFunc(250*time.Millisecond, func() { servertest.Complete(call) })
		}
		return call.Query != nil
	}})
	result := sendHTTP(t, world, "/v1/batch", `{"write_ids": [7], "writes": [{"idempotency_key": "k",`+transferJSON[1:]+`],
		"read_ids": [8], "reads": [{"get_player": {"player": "europe:3"}}]}`)
	lines := strings.ReplaceAll(result.body, " ", "")
	for _, expected := range []string{`"read_ids":["8"],"reads":[{"player":{"player":"europe:3"}}]`, `"write_ids":["7"],"writes":[{"outcome":"OUTCOME_OK"`} {
		if result.status != http.StatusOK || !strings.Contains(lines, expected) {
			t.Errorf("response = %d %s, expected it to contain %s", result.status, lines, expected)
		}
	}
	if result := sendHTTP(t, world, "/v1/batch", `{"write_ids": [7]}`); result.status != http.StatusBadRequest {
		t.Errorf("response to an ID without a request = %d %s, expected 400", result.status, result.body)
	}
}
