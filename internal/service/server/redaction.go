package server

import (
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// A player token gets these instead of a service's subject and an operator's reason.
const (
	redactedService = "service"
	redactedReason  = "operator"
)

// redactResponse returns an RPC's response, or a stream's message, without what principal may not see.
// Players cannot use a batch. The response may be shared or cached, so it is copied before a change.
func redactResponse(principal *auth.Principal, response any) any {
	if principal == nil || principal.Role != auth.RolePlayer ||
		len(listHiddenReserves(response, principal.Subject)) == 0 && !slices.ContainsFunc(listLedgerEntries(response), needsRedaction) {
		return response
	}
	copied := proto.Clone(response.(proto.Message))
	for _, terms := range listHiddenReserves(copied, principal.Subject) {
		terms.ReservePrice = 0
	}
	for _, entry := range listLedgerEntries(copied) {
		redactLedgerEntry(entry)
	}
	return copied
}

func listLedgerEntries(response any) []*sunreachv1.LedgerEntry {
	if page, isPage := response.(interface {
		GetEntries() []*sunreachv1.LedgerEntry
	}); isPage {
		return page.GetEntries()
	}
	return nil
}

func needsRedaction(entry *sunreachv1.LedgerEntry) bool {
	return isByService(entry) || hasOperatorReason(entry) || entry.GetExternalReference() != ""
}

func isByService(entry *sunreachv1.LedgerEntry) bool {
	return entry.GetService() != "" && entry.GetService() != command.PlayerCaller
}

// hasOperatorReason also recognizes a compensation from before cluster version 4, which has no mark.
func hasOperatorReason(entry *sunreachv1.LedgerEntry) bool {
	return entry.GetHasOperatorReason() || entry.GetCorrectedEntryId() != 0 || entry.GetKind() == ledger.KindOperator.String()
}

func redactLedgerEntry(entry *sunreachv1.LedgerEntry) {
	entry.ExternalReference = ""
	if isByService(entry) {
		entry.Service = redactedService
	}
	if hasOperatorReason(entry) {
		entry.Reason = redactedReason
	}
	if entry.GetKind() == ledger.KindOperator.String() {
		entry.ReferenceId = 0 // It may be an unannounced drop.
	}
}

// listHiddenReserves returns the terms in response whose reserve player may not see: all but those of its own listings.
func listHiddenReserves(response any, player string) (hidden []*sunreachv1.AuctionTerms) {
	addTerms := func(terms *sunreachv1.AuctionTerms, seller string) {
		if terms.GetReservePrice() != 0 && seller != player {
			hidden = append(hidden, terms)
		}
	}
	switch typed := response.(type) {
	case *sunreachv1.Listing:
		addTerms(typed.GetAuction(), typed.GetSeller())
	case *sunreachv1.Drop:
		addTerms(typed.GetTerms().GetAuction(), "")
	case interface{ GetListings() []*sunreachv1.Listing }:
		for _, listing := range typed.GetListings() {
			addTerms(listing.GetAuction(), listing.GetSeller())
		}
	case interface{ GetDrops() []*sunreachv1.Drop }:
		for _, drop := range typed.GetDrops() {
			addTerms(drop.GetTerms().GetAuction(), "")
		}
	}
	return hidden
}
