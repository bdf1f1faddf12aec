package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/checker"
)

func TestCheckReadsTheHistoryOfABenchmark(t *testing.T) {
	t.Parallel()
	user := newShell(t)
	// The exit statuses also depend on latency, and so on the machine.
	_, benchDiagnostics, _ := user.tryCommand("bench transfer-peak --history run.history --scale 0.0001 --set duration=1s --set closed_loop.in_flight_count=64")
	output, diagnostics, _ := user.tryCommand("check run.history --json")
	var report checker.Report
	if err := json.Unmarshal([]byte(output), &report); err != nil || report.ViolationCount != 0 || report.OKCount == 0 {
		t.Fatalf("check printed %s%s (%v) after bench printed %s", output, diagnostics, err, benchDiagnostics)
	}

	path := filepath.Join(user.directory, "run.history")
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, info.Size()-1); err != nil {
		t.Fatal(err)
	}
	user.expectFailure("check run.history", "truncated")
}

func TestSimulateReplaysASeedVerbosely(t *testing.T) {
	t.Parallel()
	user := newShell(t)
	if output := user.runCommand("simulate --seed 3 --verbose"); !strings.Contains(output, "msg=fault") || !strings.Contains(output, "1 seeds, 0 failed") {
		t.Errorf("the output lacks a fault or the verdict, and ends with:\n%s", output[max(0, len(output)-1000):])
	}
	user.expectFailure("simulate --seed-count 2 --verbose", "--seed-count=1")
}
