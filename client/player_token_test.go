package client_test

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// unscopedIssuer answers as a node of cluster version 3's binary does.
type unscopedIssuer struct {
	sunreachv1.UnimplementedEconomyServiceServer
}

func (unscopedIssuer) IssuePlayerToken(context.Context, *sunreachv1.IssuePlayerTokenRequest) (*sunreachv1.PlayerToken, error) {
	return &sunreachv1.PlayerToken{Token: "unscoped"}, nil
}

func TestRequestForAScopeReturnsNoUnscopedToken(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	sunreachv1.RegisterEconomyServiceServer(server, unscopedIssuer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := client.Dial(listener.Addr().String(), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for request, expected := range map[*sunreachv1.IssuePlayerTokenRequest]codes.Code{
		{Player: "europe:1"}: codes.OK, {Operations: []string{}}: codes.InvalidArgument,
		{Operations: []string{"buy"}}: codes.FailedPrecondition, {ReadOnly: true}: codes.FailedPrecondition,
	} {
		if token, err := sunreachv1.NewEconomyServiceClient(connection).IssuePlayerToken(t.Context(), request); status.Code(err) != expected {
			t.Errorf("request={%v} returns token={%v} and error=%v, expected %v", request, token, err, expected)
		}
	}
}
