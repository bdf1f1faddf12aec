package server

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

func TestReusedCallInheritsNoCheckOfAnEarlierFailure(t *testing.T) {
	call := &rpc.Call{}
	reader := batchReader{freshnessChecks: map[*rpc.Call]*freshnessCheck{call: {}}}
	reader.builder.retryChecks = map[*rpc.Call]*sunreachv1.GetRequestStatusRequest{call: {}}
	for useIndex, expectsChecks := range []bool{true, false} {
		if query, check := reader.takeChecks(call); (query != nil) != expectsChecks || (check != nil) != expectsChecks {
			t.Errorf("use_index=%d: has_retry_check=%t and has_freshness_check=%t, expected %t for both", useIndex, query != nil, check != nil, expectsChecks)
		}
	}
}
