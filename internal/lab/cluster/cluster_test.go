package cluster_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestOnlyUnrequestedExitsAreReported(t *testing.T) {
	running, err := cluster.Start(t.Context(), cluster.Config{
		Executable: clustertest.BuildExecutable(t), Regions: []cluster.Region{{Name: "europe", ShardCount: 1}},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer running.Close()
	if err := errors.Join(running.Terminate(t.Context(), 1), running.Kill(2), running.GetUnexpectedExits()); err != nil {
		t.Fatal(err)
	}
	usage, err := running.GetUsage(3)
	if err != nil || usage.PID == 0 || usage.RSSBytes == 0 {
		t.Fatalf("usage = %+v, error = %v", usage, err)
	}
	if err := syscall.Kill(usage.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if err := running.WaitUntilHealthy(t.Context()); err == nil || !strings.Contains(err.Error(), "europe-1-c ended with signal: killed") {
		t.Errorf("WaitUntilHealthy = %v, expected the exit of europe-1-c", err)
	}
	if after, err := running.GetUsage(3); err != nil || after.PID != 0 || after.CPUTime < usage.CPUTime {
		t.Errorf("usage after the exit = %+v, before = %+v, error = %v", after, usage, err)
	}
}
