package economytest

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// FormatScriptTime returns "@N" for a timestamp that is N seconds after StartTime.
func FormatScriptTime(timestamp int64) string {
	return "@" + strconv.FormatFloat(float64(hlc.Timestamp(timestamp).Sub(StartTime).Round(time.Millisecond).Milliseconds())/1000, 'f', -1, 64)
}

func (s *Script) formatResult() string {
	result := s.Results[s.lastKey]
	fields := []string{result.Code.String()}
	for region := range topology.RegionID(len(s.Layout)) {
		if result.GetUnconfirmedRegions().Contains(region) {
			fields = append(fields, "unconfirmed="+s.Layout[region].Name)
		}
	}
	if version := result.GetSupersededBy(); version != 0 {
		fields = append(fields, "superseded_by="+FormatScriptTime(int64(version)))
	}
	var response sunreachv1.WriteResponse
	if protocol.FillWriteResponse(&response, &result, s.Layout, s.Shards[0].Leader.State.GetCatalog()); response.GetDropAnnounced() {
		fields = append(fields, "announced")
	}
	return strings.Join(fields, " ")
}

func (s *Script) formatListing() string {
	response := s.SendQuery("get_listing {listing_id: %d}", s.Auction)
	listing := response.GetListing()
	if listing == nil {
		return response.GetError().GetCode()
	}
	text := fmt.Sprintf("%s highest_bid=%d", strings.ToLower(strings.TrimPrefix(listing.GetState().String(), "LISTING_STATE_")), listing.GetHighestBid())
	if listing.GetState() != sunreachv1.ListingState_LISTING_STATE_CANCELLED {
		text += " closes_at=" + FormatScriptTime(listing.GetClosesAt())
	}
	if listing.GetSuspended() {
		text += " suspended"
	}
	return text
}

func formatDrop(response *sunreachv1.ReadResponse) string {
	view := response.GetDrop()
	if view == nil {
		return response.GetError().GetCode()
	}
	fields := []string{view.GetState()}
	addField := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			fields = append(fields, fmt.Sprintf(format, arguments...))
		}
	}
	addField(view.GetUnannounced(), "unannounced")
	addField(view.GetStale(), "stale")
	addField(len(view.GetUnconfirmedRegions()) > 0, "unconfirmed=%v", view.GetUnconfirmedRegions())
	addField(view.GetState() == "scheduled", "opens_at=%s", FormatScriptTime(view.GetTerms().GetOpensAt()))
	addField(view.GetSoldCount() > 0, "sold_count=%d", view.GetSoldCount())
	addField(view.GetOpenAuctionCount() > 0, "open_auction_count=%d", view.GetOpenAuctionCount())
	addField(view.GetDraw() != nil, "closes_at=%s", FormatScriptTime(view.GetDraw().GetClosesAt()))
	addField(len(view.GetDraw().GetAwaitedRegions()) > 0, "awaited=%v", view.GetDraw().GetAwaitedRegions())
	return strings.Join(fields, " ")
}
