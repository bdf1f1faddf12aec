package apibench

import (
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestDriversRetryOnlyUntilTheResultIsFinal(t *testing.T) {
	servers := servertest.Start(t, servertest.Options{NodeCount: 1})
	options := client.Options{Addresses: []string{servers.Nodes[0].GRPCAddress}, Token: servers.Token}
	connected, err := client.Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	drivers, closeDrivers, err := openDrivers(t.Context(), connected, options, servers.Nodes[0].Node, "")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = closeDrivers() }()
	for _, target := range drivers {
		for _, request := range []proto.Message{servertest.NewTransfer("europe:1", "key"), servertest.NewGetPlayer("europe:1")} {
			for code, isRetried := range map[command.Code]bool{command.CodeUnavailable: true, command.CodeUnknown: true, command.CodePlayerNotFound: false} {
				var attemptCount atomic.Int32
				servers.SetScript(func(node topology.NodeID, call *rpc.Call) bool {
					if attemptCount.Add(1) == 1 {
						return servertest.AnswerCode(code)(node, call)
					}
					return servertest.AnswerOK(node, call)
				})
				if _, err := target.run(t.Context(), []proto.Message{request}, 1); (err == nil) != isRetried {
					t.Errorf("%s %T after %s: error = %v, expected a retry: %t", target.name, request, code, err, isRetried)
				}
			}
		}
	}
}
