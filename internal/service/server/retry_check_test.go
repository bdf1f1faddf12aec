package server_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// startWithRecordedKeys starts a node whose shards have records of keys. It stores the key of each write in submitted.
func startWithRecordedKeys(t *testing.T, submitted *atomic.Pointer[command.KeyID], keys ...string) *servertest.World {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		switch query := call.Query.GetGetRequestStatus(); {
		case query == nil:
			submitted.Store(new(command.Peek(call.Command).Key))
			return servertest.AnswerOK(node, call)
		case query.GetIdempotencyKey() == "unanswered":
			call.Result.Code = command.CodeUnavailable
		case slices.Contains(keys, query.GetIdempotencyKey()):
			call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_RequestStatus{RequestStatus: &sunreachv1.WriteResponse{}}}
		default:
			call.Response = protocol.BuildReadError(command.CodeKeyNotFound, "no record")
		}
		return true
	}})
	return world
}

func TestEscapedKeyHeaderIsUnescaped(t *testing.T) {
	const key, escapedKey = `{"order":1}`, `{\"order\":1}`
	var submitted atomic.Pointer[command.KeyID]
	result := sendHTTP(t, startWithRecordedKeys(t, &submitted, escapedKey), "/v1/write", transferJSON, "Idempotency-Key", `"`+escapedKey+`"`)
	if result.status != http.StatusOK || *submitted.Load() != command.NewKeyID(topology.PlayerID{Account: 1}, key) {
		t.Errorf("the write has another key than %s; response=%s", key, result.body)
	}
}

func TestCheckThatAReleaseLacksSparesTheRetryOfARecordedWrite(t *testing.T) {
	const dropFields = `"create_drop": {"item": "sunblade", "currency": "gold", "price": 1, "stock_count": 1, "region_weights": [{"region": "europe", "weight": 1}]}`
	transferFields := transferJSON[1 : len(transferJSON)-1]
	for _, testCase := range []struct {
		path, body, message string
		headers             []string
	}{
		{"/v1/write", `{"idempotency_key": %q, ` + dropFields + `}`, "has no weight", nil},
		{"/v1/batch", `{"write_ids": [1], "writes": [{"idempotency_key": %q, ` + dropFields + `}]}`, "has no weight", nil},
		{"/v1/write", `{"idempotency_key": %q, "player": "europe:1", "cancel_listing": {"listing_id": 1.1543288794904005e+18}}`, "floating-point", nil},
		{"/v1/write?trace=1", `{"idempotency_key": %q, ` + transferFields + `}`, "is unknown", nil},
		{"/v1/write", `{"idempotency_key": %q, ` + transferFields + `}`, "printable ASCII", []string{"Idempotency-Key", "cl\u00e9"}},
	} {
		var submitted atomic.Pointer[command.KeyID]
		world := startWithRecordedKeys(t, &submitted, "recorded")
		for key, expected := range map[string]string{"recorded": "OUTCOME_OK", "unused": testCase.message, "unanswered": "OUTCOME_REFUSED"} {
			result := sendHTTP(t, world, testCase.path, fmt.Sprintf(testCase.body, key), testCase.headers...)
			if isSubmitted := submitted.Swap(nil) != nil; !strings.Contains(result.body, expected) || isSubmitted != (key == "recorded") {
				t.Errorf("%s with key=%s: is_submitted=%t response=%s, expected %q", testCase.message, key, isSubmitted, result.body, expected)
			}
		}
	}
}

func TestMalformedKeyHeaderFindsOnlyARecordedWrite(t *testing.T) {
	world := startWithRecordedKeys(t, new(atomic.Pointer[command.KeyID]), `a"b`)
	for header, expectedStatus := range map[string]int{`"a"b"`: http.StatusOK, `"c"d"`: http.StatusBadRequest} {
		if result := sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", header); result.status != expectedStatus {
			t.Errorf("header %s: status=%d response=%s, expected status=%d", header, result.status, result.body, expectedStatus)
		}
	}
}
