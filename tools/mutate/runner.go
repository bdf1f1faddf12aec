package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

type outcome int

const (
	outcomeSurvived outcome = iota
	outcomeKilled
	outcomeTimedOut
	// outcomeInvalid is that of a mutant that does not compile.
	outcomeInvalid
)

// goPackage has fields of the output of "go list -json".
type goPackage struct {
	ImportPath, Dir string
	GoFiles         []string
}

func listPackages(ctx context.Context, patterns []string) (packages []goPackage, err error) {
	command := exec.CommandContext(ctx, "go", append([]string{"list", "-json=ImportPath,Dir,GoFiles"}, patterns...)...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		packages = append(packages, goPackage{})
		err = decoder.Decode(&packages[len(packages)-1])
	}
	return packages, err
}

// coverage has the executed blocks of one package, by the base name of their file.
type coverage map[string][][2]token.Position

func (c coverage) addProfile(profile []byte) {
	for line := range strings.Lines(string(profile)) {
		var start, end token.Position
		var statementCount, executionCount int
		path, block, _ := strings.Cut(line, ":")
		_, err := fmt.Sscanf(block, "%d.%d,%d.%d %d %d", &start.Line, &start.Column, &end.Line, &end.Column, &statementCount, &executionCount)
		if name := filepath.Base(path); err == nil && executionCount > 0 {
			c[name] = append(c[name], [2]token.Position{start, end})
		}
	}
}

// containsPosition compares lines only, because the expression of a case precedes its block.
func (c coverage) containsPosition(position token.Position) bool {
	return slices.ContainsFunc(c[filepath.Base(position.Filename)], func(block [2]token.Position) bool {
		return block[0].Line <= position.Line && position.Line <= block[1].Line
	})
}

type testRunner struct {
	options
	testPackages []goPackage
}

// measureBaseline runs the tests on the original code, and sets the default timeout from their duration.
func (r *testRunner) measureBaseline(ctx context.Context, target goPackage) (coverage, error) {
	directory, err := os.MkdirTemp("", "mutate-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	covered, longestDuration := coverage{}, time.Duration(0)
	for index, tests := range r.testPackages {
		binary, profilePath := filepath.Join(directory, fmt.Sprint(index, ".test")), filepath.Join(directory, "profile")
		if output, err := compileTests(ctx, tests, binary, "-coverpkg="+target.ImportPath); err != nil {
			return nil, fmt.Errorf("compile %s: %w\n%s", tests.ImportPath, err, output)
		}
		if _, err := os.Stat(binary); err != nil {
			continue // The package has no tests.
		}
		startedAt := time.Now()
		if output, err := r.newTestCommand(ctx, tests, binary, "-test.coverprofile="+profilePath).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("the tests of %s fail without a mutation: %w\n%s", tests.ImportPath, err, output)
		}
		longestDuration = max(longestDuration, time.Since(startedAt))
		profile, err := os.ReadFile(profilePath)
		if err != nil {
			return nil, err
		}
		covered.addProfile(profile)
	}
	r.timeout = cmp.Or(r.timeout, 3*longestDuration+10*time.Second)
	return covered, nil
}

func (r *testRunner) testMutant(ctx context.Context, m mutant) (outcome, error) {
	directory, err := os.MkdirTemp("", "mutate-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	sourcePath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{m.position.Filename: sourcePath}})
	if err := errors.Join(err, os.WriteFile(sourcePath, m.buildSource(), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return 0, err
	}
	for index, tests := range r.testPackages {
		binary := filepath.Join(directory, fmt.Sprint(index, ".test"))
		if _, err := compileTests(ctx, tests, binary, "-overlay="+overlayPath); err != nil {
			return outcomeInvalid, ctx.Err()
		}
		if _, err := os.Stat(binary); err != nil {
			continue // The package has no tests.
		}
		testContext, cancel := context.WithTimeout(ctx, r.timeout)
		command := r.newTestCommand(testContext, tests, binary, "-test.failfast")
		// A test that builds the program also gets the mutant.
		command.Env = append(command.Env, "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath)
		err, hasTimedOut := command.Run(), testContext.Err() != nil
		if cancel(); hasTimedOut {
			return outcomeTimedOut, ctx.Err()
		} else if err != nil {
			return outcomeKilled, nil
		}
	}
	return outcomeSurvived, nil
}

func compileTests(ctx context.Context, tests goPackage, binary, buildFlag string) ([]byte, error) {
	command := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-s -w", buildFlag, "-o", binary, tests.ImportPath)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	return command.CombinedOutput()
}

// newTestCommand limits memory, because a mutant may allocate in an endless loop. The tests have
// their own process group and temporary directory, so that a timeout leaves nothing behind.
func (r *testRunner) newTestCommand(ctx context.Context, tests goPackage, binary, testFlag string) *exec.Cmd {
	script := fmt.Sprintf(`ulimit -d %d; exec "$@"`, r.memoryLimitMiB<<10)
	command := exec.CommandContext(ctx, "sh", "-c", script, "sh", binary, "-test.short", "-test.run="+r.testPattern, testFlag)
	command.Dir, command.Env = tests.Dir, append(os.Environ(), "GOMAXPROCS=1", "TMPDIR="+filepath.Dir(binary))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}
