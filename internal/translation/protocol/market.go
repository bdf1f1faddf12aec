package protocol

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/index/leaderboard"
	"github.com/sulvane/sunreach/internal/index/search"
)

// MaxSearchTextSizeBytes bounds the name and the category of a search.
const MaxSearchTextSizeBytes = 128

const (
	defaultWatchWait         = time.Second
	maxWatchWaitMilliseconds = 30_000
	defaultSearchPageSize    = 20
	maxSearchPageSize        = 200
	typicalSearchAssetCount  = 16
	searchPageTokenVersion   = 1
	searchPageTokenSizeBytes = 18
)

// The values of enumerated fields. The first is the default.
var (
	searchOrders     = []string{"price", "price_descending", "closing", "closing_descending"}
	listingTypes     = []string{"any", "fixed_price", "auction"}
	leaderboardKinds = []string{leaderboard.MetricBalance: "richest", leaderboard.MetricSales: "top_sellers"}
)

// findChoice returns the index of value in choices, or zero for an empty value.
func (t *Translator) findChoice(field, value string, choices []string) int {
	index := slices.IndexFunc(choices, func(choice string) bool { return strings.EqualFold(choice, value) })
	if index < 0 && value != "" {
		t.failField(field, "=%s must be one of %s", quote(value), strings.Join(choices, ", "))
	}
	return max(index, 0)
}

// SelectDefaultRegions returns the regions of a query that names none: all but the unstarted ones that required does not cover.
func SelectDefaultRegions(unstarted topology.RegionSet, required *token.Token) topology.RegionSet {
	selected := ^unstarted
	for region := 0; unstarted != 0 && region < len(required); region++ {
		if required[region] != 0 {
			selected = selected.With(topology.RegionID(region))
		}
	}
	return selected
}

// findRegions returns the named region, or the default ones for an empty name.
func (t *Translator) findRegions(name string, required *token.Token) topology.RegionSet {
	if name == "" {
		return topology.RegionSet(uint32(1)<<len(t.Layout)-1) & SelectDefaultRegions(t.UnstartedRegions, required)
	}
	region, found := t.Layout.FindRegion(name)
	if !found {
		t.failUnknownRegion("region", "=%s is not a region of this world", quote(name))
	}
	return topology.RegionSet(0).With(region)
}

func (t *Translator) parseToken(text string) token.Token {
	parsed, err := token.Parse(text)
	if err != nil {
		t.failField("consistency_token", ": %v", err)
	}
	if later := parsed[len(t.Layout):]; len(later) > 0 && slices.Max(later) != 0 {
		t.failWithCause(command.CodeUnavailable, nil, "consistency_token", " covers an added region that this node has not heard of yet")
	}
	return parsed
}

// Search is a validated SearchListingsRequest.
type Search struct {
	search.Query
	Regions topology.RegionSet
	Token   token.Token
	order   byte
}

// TranslateSearch validates request.
func (t *Translator) TranslateSearch(request *sunreachv1.SearchListingsRequest) (*Search, *Error) {
	result := &Search{}
	return result, t.FillSearch(result, request)
}

// FillSearch is TranslateSearch, and overwrites result.
func (t *Translator) FillSearch(result *Search, request *sunreachv1.SearchListingsRequest) *Error {
	t.failure, t.scope = nil, ""
	order, listingType := t.findChoice("order", request.GetOrder(), searchOrders), t.findChoice("type", request.GetType(), listingTypes)
	*result = Search{Token: t.parseToken(request.GetConsistencyToken()), order: byte(order)}
	result.Regions = t.findRegions(request.GetRegion(), &result.Token)
	result.Query = search.Query{
		ExcludesAuctions:   listingTypes[listingType] == "fixed_price",
		ExcludesFixedPrice: listingTypes[listingType] == "auction",
		IsSortedByClosing:  strings.HasPrefix(searchOrders[order], "closing"),
		IsDescending:       strings.HasSuffix(searchOrders[order], "descending"),
		MinPrice:           checkRange(t, "min_unit_price", request.GetMinUnitPrice(), 0, math.MaxInt64),
		MaxPrice:           checkRange(t, "max_unit_price", cmp.Or(request.GetMaxUnitPrice(), math.MaxInt64), request.GetMinUnitPrice(), math.MaxInt64),
		Limit:              int(checkRange(t, "page_size", cmp.Or(request.GetPageSize(), defaultSearchPageSize), 1, maxSearchPageSize)),
		Start:              t.parseSearchPageToken(request.GetPageToken(), result.order),
	}
	if request.GetCurrency() != "" {
		result.Currency = t.findCurrency(request.GetCurrency())
	}
	result.Assets, result.ExcludedRegions = t.selectAssets(request), ^result.Regions
	if result.Filters = t.parseFilters(request.GetFilters()); (result.Assets != nil || len(result.Filters) > 0) && len(request.GetAssets()) == 0 {
		result.TextCatalog = t.Catalog
	}
	if request.GetCategory() != "" || request.GetName() != "" || len(result.Filters) > 0 {
		result.AttributeCatalog = t.Catalog
	}
	return t.failure
}

// selectAssets intersects the request's filters on the item type. It returns nil if there is none.
func (t *Translator) selectAssets(request *sunreachv1.SearchListingsRequest) (selected *catalog.Selection) {
	if names := request.GetAssets(); len(names) > command.MaxAmountCount {
		t.failField("assets", " has %d elements; the limit is %d", len(names), command.MaxAmountCount)
	} else if len(names) > 0 {
		ids := make([]catalog.AssetID, 0, typicalSearchAssetCount)
		for _, name := range names {
			if asset := t.findAsset("assets", name); asset != nil {
				ids = append(ids, asset.ID)
			}
		}
		selected = t.Catalog.SelectAssets(ids...)
	}
	if category := request.GetCategory(); category != "" && t.checkRequiredText("category", category, MaxSearchTextSizeBytes) {
		if members := t.Catalog.SelectCategory(category); members == nil {
			t.failWithCause(command.CodeInvalidArgument, ErrNotInCatalog, "category", "=%s is not in the catalog", quote(category))
		} else {
			selected = selected.Intersect(members)
		}
	}
	locale := t.parseLocale(request.GetLocale())
	if name := strings.TrimSpace(request.GetName()); name != "" && t.checkRequiredText("name", name, MaxSearchTextSizeBytes) {
		selected = selected.Intersect(t.Catalog.SelectName(name, locale))
	}
	return selected
}

// AppendPageToken appends the page_token of the page that begins at start, which is empty for nil.
func (s *Search) AppendPageToken(text []byte, start *search.Key) []byte {
	if start == nil {
		return text
	}
	encoded := append(make([]byte, 0, searchPageTokenSizeBytes), searchPageTokenVersion, s.order)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(start.Value))
	return base64.RawURLEncoding.AppendEncode(text, binary.LittleEndian.AppendUint64(encoded, start.ListingID))
}

func (t *Translator) parseSearchPageToken(text string, order byte) *search.Key {
	if text == "" {
		return nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) != searchPageTokenSizeBytes || encoded[0] != searchPageTokenVersion || encoded[1] != order {
		t.failField("page_token", "=%s is not the next_page_token of a search with order=%q", quote(text), searchOrders[order])
		return nil
	}
	return &search.Key{Value: int64(binary.LittleEndian.Uint64(encoded[2:])), ListingID: binary.LittleEndian.Uint64(encoded[10:])}
}

// PriceQuery is a validated GetPriceHistoryRequest.
type PriceQuery struct {
	Market            prices.Market
	IntervalHourCount prices.Hour
	Token             token.Token
}

// TranslatePriceQuery validates request.
func (t *Translator) TranslatePriceQuery(request *sunreachv1.GetPriceHistoryRequest) (PriceQuery, *Error) {
	t.failure, t.scope = nil, ""
	query := PriceQuery{
		IntervalHourCount: prices.Hour(checkRange(t, "interval_hours", max(request.GetIntervalHours(), 1), 1, prices.RetentionHourCount)),
		Token:             t.parseToken(request.GetConsistencyToken()),
	}
	if asset := t.findAsset("asset", request.GetAsset()); asset != nil {
		query.Market = prices.Market{Asset: asset.ID, Currency: t.findCurrency(request.GetCurrency())}
	}
	return query, t.failure
}

// LeaderboardQuery is a validated GetLeaderboardRequest.
type LeaderboardQuery struct {
	Board   leaderboard.Board
	Regions topology.RegionSet
	Limit   int
	Token   token.Token
}

// TranslateLeaderboardQuery validates request.
func (t *Translator) TranslateLeaderboardQuery(request *sunreachv1.GetLeaderboardRequest) (LeaderboardQuery, *Error) {
	t.failure, t.scope = nil, ""
	query := LeaderboardQuery{
		Board: leaderboard.Board{
			Metric:   leaderboard.Metric(t.findChoice("kind", request.GetKind(), leaderboardKinds)),
			Currency: t.findCurrency(request.GetCurrency()),
		},
		Limit: int(checkRange(t, "limit", cmp.Or(request.GetLimit(), leaderboard.MaxEntryCount), 1, leaderboard.MaxEntryCount)),
		Token: t.parseToken(request.GetConsistencyToken()),
	}
	query.Regions = t.findRegions(request.GetRegion(), &query.Token)
	return query, t.failure
}

// Watch is a validated WatchRequest.
type Watch struct {
	ID, AfterVersion uint64
	Wait             time.Duration
	Token            token.Token
}

// GetWatchWait returns how long request waits for a change.
func GetWatchWait(request *sunreachv1.WatchRequest) time.Duration {
	return cmp.Or(time.Duration(request.GetWaitMs())*time.Millisecond, defaultWatchWait)
}

// TranslateWatch validates request.
func (t *Translator) TranslateWatch(request *sunreachv1.WatchRequest) (Watch, *Error) {
	t.failure, t.scope = nil, ""
	checkRange(t, "wait_ms", request.GetWaitMs(), 0, maxWatchWaitMilliseconds)
	watch := Watch{
		ID:           t.checkObjectID("id", request.GetId()),
		AfterVersion: request.GetAfterVersion(),
		Wait:         GetWatchWait(request),
		Token:        t.parseToken(request.GetConsistencyToken()),
	}
	return watch, t.failure
}
