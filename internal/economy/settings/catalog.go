package settings

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// reserveCatalog runs on one shard only, whose channels keep updates in order.
// Two writers could give one asset ID two meanings.
func (r *Registers) reserveCatalog(request *command.Command, operator *holdings.Player) command.Result {
	if r.Shard != GetCatalogShard(r.Layout) {
		return command.NewResult(command.CodeInvalidArgument)
	}
	if r.parts.outgoing != nil {
		return command.NewResult(command.CodeUnavailable) // The update must be compared with the result of the previous one.
	}
	stated, next, err := r.decodeUpdate(request)
	if err != nil || r.Catalog.CheckUpdate(next) != nil {
		return command.NewResult(command.CodeInvalidCatalog)
	}
	if len(request.PartialCatalog) > 0 && !r.Catalog.MatchesDigest(stated, next, request.Text) {
		return command.NewArgumentResult(command.RuleMergedCatalogDiffers, int64(r.Catalog.GetRevision()))
	}
	if !r.Superseded.AcceptsCatalogResets && len(request.CatalogOmissions) > 0 {
		switch refusal, asset := r.Catalog.SummarizeRefusal(stated, request.CatalogOmissions, request.IsPruningConfirmed); {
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
	return r.broadcastPatch(request, operator, r.Catalog.AppendPatch(nil, next, r.mayHaveUndeliveredCatalog()))
}

// decodeUpdate returns the catalog that request states, to which its omissions refer, and the whole one that it would install.
func (r *Registers) decodeUpdate(request *command.Command) (stated, next *catalog.Catalog, err error) {
	if len(request.PartialCatalog) == 0 {
		stated, err = catalog.Decode(request.Text)
		return stated, stated, err
	}
	return r.Catalog.DecodeAndMerge(request.PartialCatalog)
}

// applyCatalogPatch gets each revision from several channels, each of which has them all in order.
func (r *Registers) applyCatalogPatch(patch []byte) error {
	revision := r.Catalog.GetRevision()
	err := r.installPatch(patch)
	if r.Catalog.GetRevision() > revision {
		Relay(r.Services, GetCatalogShard(r.Layout), message.SettingCatalogPatch, patch)
	}
	return err
}

// installPatch ignores a patch that the catalog has already.
func (r *Registers) installPatch(patch []byte) error {
	previous := r.Catalog
	patched, effects, err := previous.ApplyPatch(patch)
	if patched == nil {
		return err
	}
	r.setCatalog(patched)
	r.stored.addPatch(patch)
	for _, asset := range effects.BindingChanges {
		r.Holdings.RecordBindingChange(asset)
	}
	if effects.HasLowerLimit {
		r.Holds.KeepRefundLimits(previous)
	}
	return nil
}

func (r *Registers) setCatalog(next *catalog.Catalog) {
	r.Catalog, r.Currencies = next, next.ListCurrencies()
	rules := next.GetRules()
	r.Holdings.Ledger.SetRetention(rules.LedgerRetention, rules.LedgerSizeLimitBytes)
	r.Keys.SetRetention(rules.KeyRetention)
}
