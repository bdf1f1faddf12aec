package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A player token gets these instead of a service's subject, an operator's reason and the ID of a player who may be erased.
const (
	redactedService = "service"
	redactedReason  = "operator"
	redactedPlayer  = "hidden"
)

var pendingRequestsField = grpccodec.GetFieldNumber[*sunreachv1.Player]("pending_requests")

// redactResponse returns an RPC's response, or a stream's message, without what the principal of ctx may not see.
// Players cannot use a batch. The response may be shared or cached, so it is copied before a change.
func (s *Server) redactResponse(ctx context.Context, response any) (any, error) {
	principal := auth.FromContext(ctx)
	if principal == nil || principal.Role != auth.RolePlayer {
		return response, nil
	}
	player := principal.Subject
	operatorSubjects, err := s.findOperatorSubjects(ctx, listLedgerEntries(response))
	if err != nil {
		return nil, err
	}
	if needsRedactedCopy(response, player) {
		copied := proto.Clone(response.(proto.Message))
		for _, entry := range listLedgerEntries(copied) {
			entry.HasOperatorReason = entry.GetHasOperatorReason() || mayHaveOperatorReason(entry) && operatorSubjects[entry.GetService()]
		}
		if err := redactCopy(copied, player); err != nil {
			return nil, err
		}
		response = copied
	}
	return s.hideErasedPlayers(ctx, player, response)
}

// openLookupTicket charges the caller for the reads that redact its response. It returns nil for a refusal. The caller closes a ticket.
func (s *Server) openLookupTicket(ctx context.Context, cost int) *unaryTicket {
	return s.openFixedCostTicket(ctx, scheduler.ClassRead, cost)
}

func needsRedactedCopy(response any, player string) bool {
	switch typed := response.(type) {
	case *sunreachv1.Leaderboard, *sunreachv1.DrawEntryPage:
		return true
	case *sunreachv1.Player:
		_, pending, _ := grpccodec.CutField(typed.ProtoReflect().GetUnknown(), pendingRequestsField)
		return pending != nil || len(typed.GetPendingRequests()) > 0
	case *sunreachv1.WriteResponse:
		return namesCreatedDrop(typed) || namesRedeemer(typed)
	}
	return len(listHiddenReserves(response, player)) > 0 || len(listHiddenParticipants(response, player)) > 0 || slices.ContainsFunc(listLedgerEntries(response), needsRedaction)
}

func redactCopy(response proto.Message, player string) error {
	switch typed := response.(type) {
	case *sunreachv1.Leaderboard:
		if err := protocol.DecodeRows(typed); err != nil {
			return err
		}
		for _, entry := range typed.GetEntries() {
			if entry.GetPlayer() != player {
				entry.Score = 0
			}
		}
	case *sunreachv1.DrawEntryPage:
		for _, entry := range typed.GetEntries() {
			if entry.GetErased() {
				entry.Player = redactedPlayer
			}
		}
	case *sunreachv1.Player:
		if err := protocol.DecodeRows(typed); err != nil {
			return err
		}
		typed.PendingRequests = slices.DeleteFunc(typed.PendingRequests, isOperatorRequest)
	case *sunreachv1.WriteResponse:
		if namesCreatedDrop(typed) {
			typed.Id = 0
		}
		if namesRedeemer(typed) {
			typed.Error = protocol.BuildError(command.CodeReceiptRedeemed, "the receipt has been redeemed")
		}
	}
	for _, terms := range listHiddenReserves(response, player) {
		terms.ReservePrice = 0
	}
	for _, field := range listHiddenParticipants(response, player) {
		*field = redactedPlayer
	}
	for _, entry := range listLedgerEntries(response) {
		redactLedgerEntry(entry)
	}
	return nil
}

// isOperatorRequest reports whether an operator has sent request in the player's name. Its target may be an unannounced drop.
func isOperatorRequest(request *sunreachv1.PendingRequest) bool {
	return slices.ContainsFunc(command.ListOperations(), func(operation command.Operation) bool {
		return operation.IsOperator() && operation.String() == request.GetOperation()
	})
}

// namesCreatedDrop and namesRedeemer are for a service's result, which a player can read if it guesses the key.
func namesCreatedDrop(response *sunreachv1.WriteResponse) bool {
	return response.GetId() != 0 && objectid.GetKind(response.GetId()) == objectid.Drop
}

func namesRedeemer(response *sunreachv1.WriteResponse) bool {
	return response.GetError().GetCode() == command.CodeReceiptRedeemed.String()
}

// listHiddenParticipants returns the fields of listPastParticipants that name others than player. They are
// hidden without a lookup of their erasure, which each viewer of a busy auction would otherwise repeat.
func listHiddenParticipants(response any, player string) []*string {
	listing, _ := response.(*sunreachv1.Listing)
	return slices.DeleteFunc(listPastParticipants(listing), func(field *string) bool { return *field == player })
}

// listPastParticipants returns the fields of listing that name a player who can have been erased: all but an open listing's seller and highest bidder.
func listPastParticipants(listing *sunreachv1.Listing) (fields []*string) {
	if listing == nil {
		return nil
	}
	addField := func(field *string) {
		isCurrent := listing.GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN && (*field == listing.GetSeller() || *field == listing.GetHighestBidder())
		if *field != "" && !isCurrent {
			fields = append(fields, field)
		}
	}
	addField(&listing.Seller)
	addField(&listing.HighestBidder)
	for _, event := range listing.GetHistory() {
		addField(&event.Player)
	}
	return fields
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
