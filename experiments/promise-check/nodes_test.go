package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestReadOfTheFinalPhaseHasALongerTimeout(t *testing.T) {
	t.Parallel()
	var timeout time.Duration
	// The interceptor fails each call, so nothing is dialed.
	connection, err := grpc.NewClient("passthrough:///unused", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStreamInterceptor(
		func(ctx context.Context, _ *grpc.StreamDesc, _ *grpc.ClientConn, _ string, _ grpc.Streamer, _ ...grpc.CallOption) (grpc.ClientStream, error) {
			deadline, _ := ctx.Deadline()
			timeout = time.Until(deadline)
			return nil, errors.ErrUnsupported
		}))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	synctest.Test(t, func(t *testing.T) {
		nodes := &nodeSet{byRegion: [][]endpoint{{{connection: connection}}}, libraries: make([][]*library, 1)}
		for isFinalPhase, expected := range map[bool]time.Duration{false: attemptTimeout, true: finalReadTimeout} {
			nodes.isFinalPhase.Store(isFinalPhase)
			nodes.sendRead(t.Context(), 0, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{}})
			if timeout != expected {
				t.Errorf("is_final_phase=%t: timeout=%v, expected %v", isFinalPhase, timeout, expected)
			}
		}
	})
}
