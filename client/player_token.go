package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// checkTokenScope is a grpc.UnaryClientInterceptor that returns no player token with more rights than its request names.
func checkTokenScope(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	issue, _ := request.(*sunreachv1.IssuePlayerTokenRequest)
	isScoped := issue.GetReadOnly() || len(issue.GetOperations()) > 0
	// Protobuf encodes an empty list like none, so the node cannot refuse it.
	if !isScoped && issue.GetOperations() != nil {
		return status.Error(codes.InvalidArgument, "operations is empty, which would allow every operation; set read_only to allow none, or leave it nil")
	}
	err := invoke(ctx, method, request, reply, connection, options...)
	if token, _ := reply.(*sunreachv1.PlayerToken); err == nil && isScoped && !token.GetScoped() {
		token.Reset()
		return status.Error(codes.FailedPrecondition, "the node runs a release without scopes, and has ignored operations and read_only; use an upgraded node")
	}
	return err
}
