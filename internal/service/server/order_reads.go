package server

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func (e *economyService) GetOrder(ctx context.Context, request *sunreachv1.GetOrderRequest) (*sunreachv1.Order, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrder{GetOrder: request}})
	if principal := auth.FromContext(ctx); err == nil && principal.Role == auth.RolePlayer && response.GetOrder().GetPlayer() != principal.Subject {
		return nil, protocol.NewErrorf(command.CodePermissionDenied, "order_id=%d is not an order of player=%q", request.GetOrderId(), principal.Subject)
	}
	return response.GetOrder(), err
}

func (e *economyService) ListPlayerOrders(ctx context.Context, request *sunreachv1.ListPlayerOrdersRequest) (*sunreachv1.OrderPage, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerOrders{ListPlayerOrders: request}})
	return response.GetOrderPage(), err
}

func (e *economyService) GetOrderBook(ctx context.Context, request *sunreachv1.GetOrderBookRequest) (*sunreachv1.OrderBook, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetOrderBook{GetOrderBook: request}})
	return response.GetOrderBook(), err
}
