package server_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func answerCatalogRevision(revision uint64) servertest.Script {
	return func(_ topology.NodeID, call *rpc.Call) bool {
		call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_ShardLedger{ShardLedger: &sunreachv1.ShardLedger{CatalogRevision: revision}}}
		return true
	}
}

func TestGameServerReadsTheCatalogAsJSON(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: answerCatalogRevision(0)})
	authorization := "Bearer " + world.IssueToken(t, auth.RoleGameServer, "zone")
	var assets []*sunreachv1.CatalogAsset
	for page := (&sunreachv1.CatalogPage{}); len(assets) == 0 || page.GetNextPageToken() != ""; assets = append(assets, page.GetAssets()...) {
		result := sendHTTP(t, world, "/v1/catalog?page_size=3&page_token="+page.GetNextPageToken(), "", "Authorization", authorization)
		err := protojson.Unmarshal([]byte(result.body), page)
		if count := len(page.GetAssets()); err != nil || count == 0 || count > 3 || page.GetStale() || page.GetRules().GetSaleFeeBasisPoints() != uint32(catalog.GetDefault().GetRules().SaleFee) {
			t.Fatalf("response = %d %s, expected 1 to 3 assets and the rules", result.status, result.body)
		}
	}
	if !slices.EqualFunc(assets, catalog.GetDefault().ListAssets(), func(built *sunreachv1.CatalogAsset, asset catalog.Asset) bool {
		return built.GetName() == asset.Name && built.GetKind() == asset.Kind.String() && built.GetDisplayName() == asset.DisplayName && built.GetSoulbound() == asset.IsSoulbound
	}) {
		t.Errorf("assets = %v, expected the default catalog's", assets)
	}
	for _, query := range []string{"page_size=1001", "page_token=x"} {
		if result := sendHTTP(t, world, "/v1/catalog?"+query, ""); result.status != http.StatusBadRequest {
			t.Errorf("%s: response = %d %s, expected 400", query, result.status, result.body)
		}
	}
}

func TestCatalogReadIsCurrentOrSaysOtherwise(t *testing.T) {
	for name, test := range map[string]struct {
		script       servertest.Script
		expectedPage string
		isCurrent    bool
	}{
		"current":  {answerCatalogRevision(0), `"rules":`, true},
		"outdated": {answerCatalogRevision(1), `"code":"unavailable"`, false},
		"cut off":  {servertest.AnswerCode(command.CodeRegionUnreachable), `"stale":true`, false},
	} {
		world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: test.script})
		if body := sendHTTP(t, world, "/v1/catalog?page_size=1", "").body; !strings.Contains(strings.ReplaceAll(body, " ", ""), test.expectedPage) {
			t.Errorf("%s: response = %s, expected %s", name, body, test.expectedPage)
		}
		_, err := sunreachv1.NewAdminServiceClient(dialWithToken(t, world, world.Token)).GetCatalog(t.Context(), &sunreachv1.GetCatalogRequest{RequireCurrent: true})
		if (err == nil) != test.isCurrent {
			t.Errorf("%s: GetCatalog with require_current has error=%v", name, err)
		}
	}
}
