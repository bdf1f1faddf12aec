// Package apiversion keeps a write from a node that would execute it without some of its fields.
//
// A node rejects a write with an unknown field, but over gRPC a binary from before format.Version5 ignores it.
// The cluster version only rises, and no node that lacks it can commit, so a sender compares it with the write's.
package apiversion

import (
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
)

// GetMinVersion returns the first cluster version from format.OldestServing on whose binaries all know the operation and the fields that request sets.
func GetMinVersion(request *sunreachv1.WriteRequest) format.Version {
	switch request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_CreateOrder, *sunreachv1.WriteRequest_CancelOrder, *sunreachv1.WriteRequest_RedeemReceipt, *sunreachv1.WriteRequest_ReverseReceipt,
		*sunreachv1.WriteRequest_SendMail, *sunreachv1.WriteRequest_AcceptMail, *sunreachv1.WriteRequest_ReturnMail, *sunreachv1.WriteRequest_MovePlayer,
		*sunreachv1.WriteRequest_SetSystemAccount, *sunreachv1.WriteRequest_ClawBack, *sunreachv1.WriteRequest_ErasePlayer:
		return format.Version4
	}
	if request.GetControlVersion() != 0 || request.GetExternalReference() != "" || request.GetCompensate().GetShortfallPolicy() != 0 || usesItemState(request) {
		return format.Version4
	}
	return format.OldestServing
}

// usesItemState reports whether request updates an item, or has an amount with more state than attributes.
func usesItemState(request *sunreachv1.WriteRequest) bool {
	switch operation := request.GetOperation().(type) {
	case *sunreachv1.WriteRequest_Exchange:
		return len(operation.Exchange.GetUpdate()) > 0 || hasItemState(operation.Exchange.GetSink()...) || hasItemState(operation.Exchange.GetMint()...)
	case *sunreachv1.WriteRequest_Compensate:
		return hasItemState(operation.Compensate.GetSink()...) || hasItemState(operation.Compensate.GetMint()...)
	case *sunreachv1.WriteRequest_CreateListing:
		return hasItemState(operation.CreateListing.GetItem())
	}
	return hasItemState(request.GetTransfer().GetAmounts()...) || hasItemState(request.GetMint().GetAmounts()...) || hasItemState(request.GetSink().GetAmounts()...) ||
		hasItemState(request.GetClaimDeliveries().GetAmounts()...) || hasItemState(request.GetDiscardDeliveries().GetAmounts()...) ||
		hasItemState(request.GetOpenTrade().GetAmounts()...) || hasItemState(request.GetOfferTrade().GetAmounts()...)
}

func hasItemState(amounts ...*sunreachv1.Amount) bool {
	return slices.ContainsFunc(amounts, func(amount *sunreachv1.Amount) bool {
		return len(amount.GetProperties()) > 0 || amount.GetSoulbound() || amount.GetItemVersion() != 0
	})
}

// BuildRefusal returns the response to a write that is not sent, because the world lacks minVersion.
func BuildRefusal(minVersion format.Version) *sunreachv1.WriteResponse {
	return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{
		Code: "upgrade_not_finalized", Value: int64(minVersion),
		Message: fmt.Sprintf("the request needs cluster_version=%d; an operator must run `sunreach upgrade finalize`", minVersion),
	}}
}

// GetMinReadVersion is GetMinVersion for a read. A node that ignored a search's filters would return listings that do not match them.
func GetMinReadVersion(request *sunreachv1.ReadRequest) format.Version {
	switch request.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetOrder, *sunreachv1.ReadRequest_ListPlayerOrders, *sunreachv1.ReadRequest_GetOrderBook, *sunreachv1.ReadRequest_GetReceipt,
		*sunreachv1.ReadRequest_ListPlayerMail, *sunreachv1.ReadRequest_ListTradeInvitations:
		return format.Version4
	}
	if search := request.GetSearchListings(); len(search.GetFilters()) > 0 || search.GetLocale() != "" {
		return format.Version4
	}
	return format.OldestServing
}
