package server_test

import (
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestEmptyListOfOperationsIssuesNoUnscopedToken(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for body, expected := range map[string]int{
		`{"operations": []}`: http.StatusBadRequest, `{"operations": [ ], "read_only": false}`: http.StatusBadRequest, `{"operations": {}}`: http.StatusBadRequest,
		`{"operations": [], "read_only": true}`: http.StatusOK, `{"operations": ["buy"]}`: http.StatusOK, `{"operations": null}`: http.StatusOK, `{}`: http.StatusOK, `[]`: http.StatusOK,
	} {
		if result := sendHTTP(t, world, "/v1/players/"+namedPlayer+"/tokens", body); result.status != expected {
			t.Errorf("body=%s gets %d %s, expected %d", body, result.status, result.body, expected)
		}
	}
}

func TestSubjectRevocationWithAnEarlyDateIsRefused(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	early := time.Now().Add(-40 * time.Second)
	_, err := sunreachv1.NewAdminServiceClient(dial(t, world)).RevokeTokens(withToken(t, world.Token),
		&sunreachv1.RevokeTokensRequest{Subject: "zone-1", RevokedAt: early.UnixMicro(), ExpiresAt: early.Add(time.Hour).UnixMicro()})
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("error=%v, expected InvalidArgument", err)
	}
}

func TestNodeWithAWideTimeIntervalIssuesNoTokenAndAcceptsARevocation(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Configure: func(config *server.Config) {
		config.Verifier.GetTime = func() time.Time { return time.Now().Add(-2 * time.Hour) }
		config.Verifier.GetLatestTime = time.Now
	}})
	if result := sendHTTP(t, world, "/v1/players/"+namedPlayer+"/tokens", "{}"); result.status != http.StatusServiceUnavailable {
		t.Errorf("a request for a token gets %d %s, expected 503", result.status, result.body)
	}
	for offset, expected := range map[time.Duration]codes.Code{0: codes.OK, time.Hour: codes.InvalidArgument, -3 * time.Hour: codes.InvalidArgument} {
		revokedAt := time.Now().Add(offset)
		_, err := sunreachv1.NewAdminServiceClient(dial(t, world)).RevokeTokens(withToken(t, world.Token),
			&sunreachv1.RevokeTokensRequest{Subject: "zone-1", RevokedAt: revokedAt.UnixMicro(), ExpiresAt: revokedAt.Add(time.Hour).UnixMicro()})
		if status.Code(err) != expected {
			t.Errorf("a revocation with offset=%v has error=%v, expected %v", offset, err, expected)
		}
	}
}

func TestOnlyAnOperatorReadsTheRevocations(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	service := sunreachv1.NewAdminServiceClient(dial(t, world))
	for token, expected := range map[string]codes.Code{world.Token: codes.OK, issueTokens(t, world)["R"]: codes.PermissionDenied} {
		if _, err := service.GetNodeStatus(withToken(t, token), &sunreachv1.GetNodeStatusRequest{OmitTotals: true, IncludeRevocations: true}); status.Code(err) != expected {
			t.Errorf("error=%v, expected %v", err, expected)
		}
	}
}
