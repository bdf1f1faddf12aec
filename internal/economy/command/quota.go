package command

// Quota is something that the writes of one player's tokens may create only so much of.
type Quota uint8

// The quotas.
const (
	QuotaOpenListings Quota = iota + 1
	QuotaOpenTrades
	QuotaPendingRequests
	// QuotaDailyRecords counts each write, and each amount that it names.
	QuotaDailyRecords
	// QuotaDailyPermanentRecords counts each key that never expires, and each unique item that a write names.
	QuotaDailyPermanentRecords
	QuotaOpenOrders
	QuotaOpenMail
)

var quotaNames = map[Quota]string{
	QuotaOpenListings: "open_listings", QuotaOpenTrades: "open_trades", QuotaPendingRequests: "pending_requests",
	QuotaDailyRecords: "records_per_day", QuotaDailyPermanentRecords: "permanent_records_per_day", QuotaOpenOrders: "open_orders",
	QuotaOpenMail: "open_mail",
}

// String returns the quota's name in an error message.
func (q Quota) String() string { return quotaNames[q] }

// NewQuotaResult returns CodeQuotaExceeded.
func NewQuotaResult(quota Quota, limit int64) Result {
	return Result{Code: CodeQuotaExceeded, Reference: uint64(quota), Value: limit}
}

// GetQuota returns that of a NewQuotaResult.
func (r *Result) GetQuota() Quota { return Quota(selectIf(r.Code == CodeQuotaExceeded, r.Reference)) }
