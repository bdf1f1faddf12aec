package client_test

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestAbandonKeyWithoutAKeyGetsNone(t *testing.T) {
	economy := connectToMock(t, &mockNode{answerWrite: func(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{Message: "key=" + request.GetIdempotencyKey()}}
	}})
	response, _ := economy.Write(t.Context(), &sunreachv1.WriteRequest{
		Player: "europe:1", Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}},
	})
	if message := response.GetError().GetMessage(); message != "key=" {
		t.Fatalf("the node has received %s, expected no key", message)
	}
}
