package derived

import (
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestCatchUpAfterACutRelaysOnlyForTokens(t *testing.T) {
	const cut = 5 * time.Minute
	for name, test := range map[string]struct {
		lags                           regionLags
		cutDuration, healAge, tokenAge time.Duration
		isRelayed                      bool
	}{
		"token_from_before_the_cut": {regionLags{0, cut}, cut, time.Second, 2 * cut, false},
		"fresh_token":               {regionLags{0, cut}, cut, time.Second, 0, true},
		"other_region_is_old_too":   {regionLags{time.Minute, cut}, cut, time.Second, 2 * cut, true},
		"resumed_node":              {regionLags{0, cut}, time.Second, time.Second, 2 * cut, true},
		"long_after_the_heal":       {regionLags{0, cut}, cut, rejoinDuration, 2 * cut, true},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			node, now := startLaggingNodes(t, test.lags, regionLags{})[0], time.Now()
			for range test.cutDuration / watchInterval {
				node.rejoining.observeRegions(topology.RegionSet(0).With(1), now.Add(-test.healAge))
			}
			node.rejoining.observeRegions(0, now)
			response := answerSearches(t, node, &sunreachv1.SearchListingsRequest{ConsistencyToken: token.Format(1, int64(hlc.FromTime(now.Add(-test.tokenAge))))})[0].response
			if page := response.GetListingPage(); page == nil || response.GetRelayed() != test.isRelayed || len(page.GetMissingRegions()) > 0 || slices.Contains(page.GetStaleRegions(), "west") == test.isRelayed {
				t.Errorf("case %s has response={%v}, expected a complete page with relayed=%t, that is stale only if it is local", name, response, test.isRelayed)
			}
		})
	}
}
