package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestIdleConnectionsDoNotExhaustFileDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	executable := filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, clustertest.BuildExecutable(t))
	if err := os.WriteFile(executable, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	running := clustertest.Start(t, cluster.Config{Executable: executable, Regions: []cluster.Region{{Name: "europe"}}})
	for _, node := range running.GetWorld().Cells[0].Nodes {
		for _, address := range []string{node.GRPCAddress, node.HTTPAddress, node.PeerAddress} {
			for range descriptorLimit {
				socket, err := net.Dial("tcp", address)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = socket.Close() })
			}
		}
	}
	options := running.GetProfile().GetClientOptions()
	options.Timeout = time.Minute
	connected, err := client.Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	for index := range 100 {
		mint := &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1}}}
		if _, err := connected.Write(t.Context(), &sunreachv1.WriteRequest{Player: fmt.Sprint("europe:", index+1), Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range running.GetWorld().Cells[0].Nodes {
		if log, err := os.ReadFile(filepath.Join(running.GetDirectory().GetNodePath(node.Name), "node.log")); err != nil || strings.Contains(string(log), "too many open files") {
			t.Errorf("node %s: error = %v, log:\n%s", node.Name, err, log)
		}
	}
}
