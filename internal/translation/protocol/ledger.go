package protocol

import (
	"math"
	"unsafe"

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
	const typicalTextSizeBytes = 64
	result := new(sunreachv1.LedgerEntry)
	FillLedgerEntry(result, make([]byte, 0, typicalTextSizeBytes), entry, shard, layout, assets)
	return result
}

// FillLedgerEntry overwrites result with the API form of an entry of shard. It appends the
// strings of result to text and returns that, which must not change while result is in use.
func FillLedgerEntry(result *sunreachv1.LedgerEntry, text []byte, entry *ledger.Entry, shard topology.ShardID, layout topology.Layout, assets *catalog.Catalog) []byte {
	adoptText := func(extended []byte) string {
		suffix := extended[len(text):]
		text = extended
		return unsafe.String(unsafe.SliceData(suffix), len(suffix))
	}
	*result = sunreachv1.LedgerEntry{
		Id: topology.NewObjectID(shard, entry.Sequence), Timestamp: int64(entry.Timestamp), Version: entry.Version,
		Kind: entry.Kind.String(), Holding: entry.Holding.String(),
		Asset: assets.GetAssetName(catalog.AssetID(entry.Asset)), Quantity: entry.Amount, Serial: entry.Serial, Balance: entry.Balance,
		ReferenceId: entry.Reference, HasOperatorReason: entry.HasOperatorReason,
	}
	result.Player = adoptText(layout.AppendPlayer(text, topology.PlayerID{Region: shard.Region(), Account: entry.Account}))
	result.Reason = adoptText(append(text, entry.Reason...))
	result.Service = adoptText(append(text, entry.Service...))
	result.ExternalReference = adoptText(append(text, entry.ExternalReference...))
	switch entry.Kind {
	case ledger.KindUpdated:
		fillUpdatedItems(result, entry.Details)
	case ledger.KindFilled:
		result.Fill = buildFill(entry.Details)
	}
	if entry.HasCounterparty {
		result.Counterparty = adoptText(layout.AppendPlayer(text, entry.Counterparty))
	}
	if entry.Corrects != 0 {
		result.CorrectedEntryId = topology.NewObjectID(shard, entry.Corrects)
	}
	return text
}

// GetItemStateSize returns the bytes of entry that count against MaxPageSizeBytes in an item's history.
func GetItemStateSize(entry *sunreachv1.LedgerEntry) int {
	return entry.GetItem().SizeVT() + entry.GetMintedItem().SizeVT()
}
