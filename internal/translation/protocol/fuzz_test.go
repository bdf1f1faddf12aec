package protocol

import (
	"testing"
	"unicode/utf8"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// A search either stays within its limits, or fails with a message that a response can carry.
func FuzzTranslateSearch(f *testing.F) {
	for _, request := range []*sunreachv1.SearchListingsRequest{
		{Assets: []string{"tin_ore", "copper_ore"}, Category: "Ore", Name: " CÖPPER o", Currency: "gold"},
		{Order: "closing", Type: "auction", Region: "europe", MinUnitPrice: 1, MaxUnitPrice: 9, PageSize: 200, ConsistencyToken: "z"},
	} {
		encoded, _ := request.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var request sunreachv1.SearchListingsRequest
		if request.UnmarshalVT(data) != nil {
			return
		}
		query, failure := newMarketTranslator().TranslateSearch(&request)
		if failure != nil {
			if !utf8.ValidString(failure.BuildDetail().GetMessage()) {
				t.Fatalf("message %q is not UTF-8", failure.Message)
			}
		} else if query.Limit < 1 || query.Limit > maxSearchPageSize || query.MinPrice < 0 || query.MinPrice > query.MaxPrice || query.Regions == 0 {
			t.Fatalf("request %v gave query %+v", &request, query)
		}
	})
}
