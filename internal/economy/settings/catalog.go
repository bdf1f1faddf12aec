package settings

import (
	"bytes"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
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
	if r.Shard != GetCatalogShard(r.Layout) {
		return command.NewResult(command.CodeInvalidArgument)
	}
	stated, next, err := r.decodeUpdate(request)
	if err != nil || r.Catalog.CheckUpdate(next) != nil {
		return command.NewResult(command.CodeInvalidCatalog)
	}
	if len(request.PartialCatalog) > 0 && !bytes.Equal(next.ComputeDigest(), request.Text) {
		return command.NewArgumentResult(command.RuleMergedCatalogDiffers, int64(r.Catalog.GetRevision()))
	}
	if !r.Superseded.AcceptsCatalogResets && len(request.CatalogOmissions) > 0 {
		switch refusal, asset := r.Catalog.SummarizeRefusal(r.Catalog.ListChanges(stated, request.CatalogOmissions), request.IsPruningConfirmed); {
		case refusal == 0:
		case r.Superseded.OmitsCatalogRefusalCause:
			return command.NewCatalogRefusalResult(0, 0)
		default:
			return command.NewCatalogRefusalResult(refusal, asset)
		}
	}
	if r.Superseded.OmitsSettingRelay {
		return r.Holds.Broadcast(request, operator, 0, "", append([]byte{byte(message.SettingCatalog)}, request.Text...))
	}
	return r.Holds.Broadcast(request, operator, 0, "", r.Catalog.AppendPatch([]byte{byte(message.SettingCatalogPatch)}, next, r.mayHaveUndeliveredCatalog()))
}

// decodeUpdate returns the catalog that request states, to which its omissions refer, and the whole one that it would install.
func (r *Registers) decodeUpdate(request *command.Command) (stated, next *catalog.Catalog, err error) {
	if len(request.PartialCatalog) == 0 {
		stated, err = catalog.Decode(request.Text)
		return stated, stated, err
	}
	if stated, err = catalog.DecodePartial(request.PartialCatalog); err == nil {
		next, err = r.Catalog.MergePartial(stated)
	}
	return stated, next, err
}

// applyCatalogPatch gets each revision from several channels, each of which has them all in order.
func (r *Registers) applyCatalogPatch(patch []byte) error {
	patched, hasLowerLimit, err := r.Catalog.ApplyPatch(patch)
	if patched == nil {
		return err
	}
	Relay(r.Services, GetCatalogShard(r.Layout), message.SettingCatalogPatch, patch)
	previous := r.Catalog
	r.setCatalog(patched)
	r.IsCatalogDirty = true
	for _, asset := range previous.ListBindingChanges(patch) {
		r.Holdings.RecordBindingChange(asset)
	}
	if hasLowerLimit {
		r.Holds.KeepRefundLimits(previous)
	}
	return nil
}

func (r *Registers) installCatalog(encoded []byte) error {
	decoded, err := catalog.Decode(encoded)
	if err != nil {
		return err
	}
	r.setCatalog(decoded)
	return nil
}

func (r *Registers) setCatalog(next *catalog.Catalog) {
	r.Catalog, r.Currencies = next, next.ListCurrencies()
	rules := next.GetRules()
	r.Holdings.Ledger.SetRetention(rules.LedgerRetention, rules.LedgerSizeLimitBytes)
	r.Keys.SetRetention(rules.KeyRetention)
}

// catalogRecord is the records.Set of the catalog.
type catalogRecord struct{ registers *Registers }

func (c catalogRecord) LoadRecord(key []byte, decoder *wire.Decoder) {
	if len(key) != 0 || c.registers.installCatalog(decoder.ReadFixed(decoder.Len())) != nil {
		decoder.Fail()
	}
}

// BeginCheckpoint writes the catalog once, however many patches have changed it.
func (c catalogRecord) BeginCheckpoint(batch *kv.Batch) {
	if c.registers.IsCatalogDirty {
		c.VisitRecords(batch.Set)
		c.registers.IsCatalogDirty = false
	}
}

func (c catalogRecord) VisitRecords(visit func(key, value []byte)) {
	visit(CatalogKey, c.registers.Catalog.Append(nil))
}
