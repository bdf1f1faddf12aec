package derived

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// readPriceHistory answers a price history query from the local index.
func (s *Service) readPriceHistory(request *sunreachv1.GetPriceHistoryRequest) *sunreachv1.ReadResponse {
	query, failure := s.newTranslator().TranslatePriceQuery(request)
	if failure != nil {
		return buildFailure(failure)
	}
	if !s.backend.IsCellTimeConfirmed() {
		return protocol.BuildReadError(command.CodeUnavailable, "the node has not confirmed its time, on which the period of a price history depends")
	}
	view, seen := s.takeIndexView(), requirement{protocol.SelectDefaultRegions(s.getUnstartedRegions(), &query.Token), query.Token}
	firstHour := prices.GetHour(hlc.FromTime(view.cellTime)) - prices.RetentionHourCount + 1
	history := &sunreachv1.PriceHistory{MissingRegions: s.addRegionNames(nil, view.listMissingRegions(&seen)), StaleRegions: s.addRegionNames(nil, view.staleRegions&seen.regions)}
	for _, row := range s.index.GetPriceHistory(query.Market, firstHour, query.IntervalHourCount) {
		quantity, turnover := row.GetSums()
		history.Points = append(history.Points, &sunreachv1.PricePoint{
			StartsAt: int64(row.Hour.GetStart()), SaleCount: row.SaleCount, Quantity: quantity, Turnover: turnover,
			MinUnitPrice: row.MinUnitPrice, MaxUnitPrice: row.MaxUnitPrice, AverageUnitPrice: row.GetMeanUnitPrice(),
		})
	}
	view.observeChanges(&seen)
	history.ConsistencyToken = seen.token.String()
	return &sunreachv1.ReadResponse{ConsistencyToken: history.GetConsistencyToken(), Result: &sunreachv1.ReadResponse_PriceHistory{PriceHistory: history}}
}
