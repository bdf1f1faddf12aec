package grpccodec

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// CellTimeHeader is the header of a GetRoutes response with the time of the node's cell, in microseconds since the Unix epoch.
const CellTimeHeader = "sunreach-cell-time"

// SetCellTime sets CellTimeHeader in the response of ctx.
func SetCellTime(ctx context.Context, cellTime time.Time) {
	// The context of an HTTP request has no gRPC stream, and its response has the Date header instead.
	_ = grpc.SetHeader(ctx, metadata.Pairs(CellTimeHeader, strconv.FormatInt(cellTime.UnixMicro(), 10)))
}
