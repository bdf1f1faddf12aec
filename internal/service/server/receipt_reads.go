package server

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func (e *economyService) GetReceipt(ctx context.Context, request *sunreachv1.GetReceiptRequest) (*sunreachv1.Receipt, error) {
	response, err := e.server.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetReceipt{GetReceipt: request}})
	return response.GetReceipt(), err
}
