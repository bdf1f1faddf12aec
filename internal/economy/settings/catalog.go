package settings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

const recordCatalog = 'c'

// CatalogKey is the key of the catalog's record, which is catalog.Catalog.Append.
var CatalogKey = []byte{kv.SpaceState, recordCatalog}

// reserveCatalog runs on one shard only, whose channels keep updates in order.
// Two writers could give one asset ID two meanings.
func (r *Registers) reserveCatalog(request *command.Command, operator *holdings.Player) command.Result {
	if r.Shard != r.Shards.GetPlayerShard(topology.PlayerID{}) {
		return command.NewResult(command.CodeInvalidArgument)
	}
	next, err := catalog.Decode(request.Text)
	if err != nil || r.Catalog.CheckUpdate(next) != nil {
		return command.NewResult(command.CodeInvalidCatalog)
	}
	if r.Version >= format.Version2 && len(request.CatalogOmissions) > 0 &&
		catalog.CheckChanges(r.Catalog.ListChanges(next, request.CatalogOmissions, r.Version), request.IsPruningConfirmed, "") != nil {
		return command.NewArgumentResult(command.RuleCatalogChangeIsUnconfirmed, 0)
	}
	return r.Holds.Broadcast(request, operator, 0, "", append([]byte{byte(message.SettingCatalog)}, request.Text...))
}

func (r *Registers) applyCatalog(encoded []byte) error {
	r.Records.Next.Set(CatalogKey, encoded)
	return r.installCatalog(encoded)
}

func (r *Registers) installCatalog(encoded []byte) error {
	decoded, err := catalog.Decode(encoded)
	if err != nil {
		return err
	}
	r.Catalog, r.Currencies = decoded, nil
	for _, asset := range decoded.ListAssets() {
		if asset.Kind == catalog.KindCurrency {
			r.Currencies = append(r.Currencies, asset.ID)
		}
	}
	rules := decoded.GetRules()
	r.Holdings.Ledger.SetRetention(rules.LedgerRetention, rules.LedgerSizeLimitBytes)
	r.Keys.SetRetention(rules.KeyRetention)
	return nil
}

// catalogRecord is the records.Set of the catalog.
type catalogRecord struct{ registers *Registers }

func (c catalogRecord) LoadRecord(key []byte, decoder *wire.Decoder) {
	if len(key) != 0 || c.registers.installCatalog(decoder.ReadFixed(decoder.Len())) != nil {
		decoder.Fail()
	}
}

// BeginCheckpoint has nothing to add, because applyCatalog writes each change.
func (c catalogRecord) BeginCheckpoint(*kv.Batch) {}

func (c catalogRecord) VisitRecords(visit func(key, value []byte)) {
	visit(CatalogKey, c.registers.Catalog.Append(nil))
}
