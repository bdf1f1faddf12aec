package protocol

import (
	"math"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// DefaultLedgerPageSize is the default page_size of the queries that return ledger entries.
const DefaultLedgerPageSize = 100

func (t *Translator) validateLedgerQuery(query *sunreachv1.ListLedgerEntriesRequest) {
	checkRange(t, "page_size", query.GetPageSize(), 0, MaxPageSize)
	if query.GetIncludeErased() {
		t.failField("include_erased", " is a field between nodes; use StreamEvents or ExportLedger")
	}
	if query.GetAsset() != "" {
		t.findAsset("asset", query.GetAsset())
	}
	t.checkTimeBound("start_timestamp", query.GetStartTimestamp(), 0)
	if query.GetEndTimestamp() != 0 {
		t.checkTimeBound("end_timestamp", query.GetEndTimestamp(), query.GetStartTimestamp())
	}
}

// checkTimeBound fails for a date of this century in seconds, milliseconds or nanoseconds.
func (t *Translator) checkTimeBound(field string, value, minimum int64) {
	for _, unitsPerSecond := range [...]int64{1, 1e3, 1e9} {
		if seconds := value / unitsPerSecond; seconds >= 1e9 && seconds < 4e9 {
			t.failField(field, "=%d is not in microseconds since the Unix epoch", value)
		}
	}
	checkRange(t, field, value, minimum, math.MaxInt64)
}

// GetItemStateSize returns the bytes of entry that count against MaxPageSizeBytes in an item's history.
func GetItemStateSize(entry *sunreachv1.LedgerEntry) int {
	return entry.GetItem().SizeVT() + entry.GetMintedItem().SizeVT()
}
