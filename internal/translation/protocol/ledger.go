package protocol

import (
	"math"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

// DefaultLedgerPageSize is the default page_size of the queries that return ledger entries.
const DefaultLedgerPageSize = 100

func (t *Translator) validateLedgerQuery(query *sunreachv1.ListLedgerEntriesRequest) {
	checkRange(t, "page_size", query.GetPageSize(), 0, MaxPageSize)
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

// BuildLedgerEntry returns the API form of an entry of shard.
func BuildLedgerEntry(entry *ledger.Entry, shard topology.ShardID, layout topology.Layout, assets *catalog.Catalog) *sunreachv1.LedgerEntry {
	result := &sunreachv1.LedgerEntry{
		Id: topology.NewObjectID(shard, entry.Sequence), Timestamp: int64(entry.Timestamp),
		Player: layout.FormatPlayer(topology.PlayerID{Region: shard.Region(), Account: entry.Account}), Version: entry.Version,
		Kind: entry.Kind.String(), Holding: entry.Holding.String(),
		Asset: assets.GetAssetName(catalog.AssetID(entry.Asset)), Quantity: entry.Amount, Serial: entry.Serial, Balance: entry.Balance,
		Reason: string(entry.Reason), Service: string(entry.Service), ReferenceId: entry.Reference, HasOperatorReason: entry.HasOperatorReason,
	}
	if entry.HasCounterparty {
		result.Counterparty = layout.FormatPlayer(entry.Counterparty)
	}
	if entry.Corrects != 0 {
		result.CorrectedEntryId = topology.NewObjectID(shard, entry.Corrects)
	}
	return result
}
