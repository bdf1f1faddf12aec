package server

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func (e *economyService) ListPlayerMail(ctx context.Context, request *sunreachv1.ListPlayerMailRequest) (*sunreachv1.MailPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerMail{ListPlayerMail: request}})
	return response.GetMailPage(), err
}

func (e *economyService) ListTradeInvitations(ctx context.Context, request *sunreachv1.ListTradeInvitationsRequest) (*sunreachv1.TradeInvitationPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListTradeInvitations{ListTradeInvitations: request}})
	return response.GetTradeInvitationPage(), err
}
