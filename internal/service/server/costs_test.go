package server

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// costlyBackend reports 50 ms of work for each read.
type costlyBackend struct{ remoteBackend }

func (b *costlyBackend) GetWorld() *topology.World {
	return b.remoteBackend.GetWorld().WithClusterVersion(format.Latest)
}

func (b *costlyBackend) Submit(calls []*rpc.Call) {
	for _, call := range calls {
		call.Charge.RaiseUsed(5000)
	}
	b.remoteBackend.Submit(calls)
}

func TestPlayerPaysForCompletedAndAbandonedReads(t *testing.T) {
	t.Parallel()
	principal := newTestPrincipal(t, auth.Claims{Role: auth.RolePlayer, Subject: "europe:1"})
	for _, timeout := range []time.Duration{time.Second, time.Millisecond} {
		virtualtime.RunTest(t, func(t *testing.T) {
			server := New(Config{Backend: new(costlyBackend), Logger: slog.New(slog.DiscardHandler)})
			ctx, account := server.openAccount(t.Context(), principal)
			defer account.Close()
			for range 20 {
				go func() {
					ctx, cancel := context.WithTimeout(ctx, timeout)
					defer cancel()
					_, _ = server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:1"}}})
				}()
			}
			time.Sleep(time.Second)
			if _, err := server.admitCall(ctx, sunreachv1.EconomyService_GetPlayer_FullMethodName); err == nil || !strings.Contains(err.Error(), "cost units") {
				t.Errorf("timeout=%v: error=%v after a second of work, expected a refusal", timeout, err)
			}
		})
	}
}

func TestEstimateOfASearchCountsWordsHoweverTheyAreSeparated(t *testing.T) {
	t.Parallel()
	for _, separator := range []string{" ", ",", "\u3000", "  -"} {
		search := &sunreachv1.SearchListingsRequest{Name: strings.Repeat("a"+separator, 11)}
		charge := new(callBuilder).estimateRead(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: search}}, nil)
		if charge.Estimate != searchCost+100 {
			t.Errorf("name=%q has estimate=%d, expected %d", search.GetName(), charge.Estimate, searchCost+100)
		}
	}
}

// translatedBackend has a catalog of its own.
type translatedBackend struct {
	costlyBackend
	assets *catalog.Catalog
}

func (b *translatedBackend) GetCatalog() *catalog.Catalog { return b.assets }

func TestPagesOfATranslatedCatalogFitInAMessage(t *testing.T) {
	t.Parallel()
	translations, assets := map[string]string{}, make([]catalog.Asset, 1000)
	for index := range 32 {
		translations[fmt.Sprintf("de-%03d", index)] = strings.Repeat("a", 128)
	}
	for index := range assets {
		assets[index] = catalog.Asset{
			ID: catalog.AssetID(index + 1), Name: fmt.Sprint("token_", index), DisplayName: "Token", Category: "currency",
			Kind: catalog.KindCurrency, BalanceLimit: 1, DisplayNames: catalog.NewTranslations(translations),
		}
	}
	translated, err := catalog.New(catalog.GetDefault().GetRules(), assets)
	if err != nil {
		t.Fatal(err)
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		service := &economyService{server: New(Config{Backend: &translatedBackend{assets: translated}, Logger: slog.New(slog.DiscardHandler)})}
		assetCount := 0
		for page := new(sunreachv1.CatalogPage); assetCount == 0 || page.GetNextPageToken() != ""; assetCount += len(page.GetAssets()) {
			if page, err = service.ListAssets(t.Context(), &sunreachv1.ListAssetsRequest{PageToken: page.GetNextPageToken()}); err != nil || page.SizeVT() > 2<<20 {
				t.Fatalf("error=%v and size_bytes=%d, expected at most 2 MiB", err, page.SizeVT())
			}
		}
		if time.Sleep(time.Minute); assetCount != len(assets) {
			t.Errorf("the pages have %d assets, expected %d", assetCount, len(assets))
		}
	})
}

func TestRefusedSearchesAreNoSampleOfTheirCost(t *testing.T) {
	t.Parallel()
	refused := &rpc.Call{Charge: rpc.Charge{Estimate: 8}}
	if chargeBatchTime([]*rpc.Call{refused}, 0); refused.Charge.Used != 0 {
		t.Errorf("used=%d, expected 0, which corrects no estimate", refused.Charge.Used)
	}
}
