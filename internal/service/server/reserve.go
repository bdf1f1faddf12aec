package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// hideReserves returns a unary RPC's response without the reserve prices that its
// caller may not see: a player sees only those of its own listings. Players cannot
// use a batch. The response may be shared or cached, so it is copied before a change.
func hideReserves(ctx context.Context, response any) any {
	principal := auth.FromContext(ctx)
	if principal == nil || principal.Role != auth.RolePlayer || len(listHiddenReserves(response, principal.Subject)) == 0 {
		return response
	}
	copied := proto.Clone(response.(proto.Message))
	for _, terms := range listHiddenReserves(copied, principal.Subject) {
		terms.ReservePrice = 0
	}
	return copied
}

// listHiddenReserves returns the terms in response whose reserve player may not see.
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
