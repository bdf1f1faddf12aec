package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

const testTimeout = 3 * time.Minute

// shell runs the built binary as a user would, in a working directory of its own.
type shell struct {
	t          *testing.T
	executable string
	directory  string
	// environment has additional NAME=value entries.
	environment []string
}

func newShell(t *testing.T) *shell {
	return &shell{t: t, executable: clustertest.BuildExecutable(t), directory: t.TempDir()}
}

func (s *shell) createCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.executable, arguments...)
	command.Dir = s.directory
	command.Env = append(command.Environ(), s.environment...)
	return command
}

// tryCommand runs a command line without quoting, and returns its standard output and standard error.
func (s *shell) tryCommand(commandLine string) (output, diagnostics string, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := s.createCommand(ctx, strings.Fields(commandLine)...)
	command.Stderr = &errorOutput
	standardOutput, err := command.Output()
	return string(standardOutput), errorOutput.String(), err
}

func (s *shell) runCommand(commandLine string) string {
	s.t.Helper()
	output, diagnostics, err := s.tryCommand(commandLine)
	if err != nil {
		s.t.Fatalf("sunreach %s: %v\n%s%s", commandLine, err, output, diagnostics)
	}
	return output
}

// readField runs a command and returns one top-level string of its JSON output.
func (s *shell) readField(commandLine, name string) string {
	s.t.Helper()
	var fields map[string]any
	output := s.runCommand(commandLine)
	err := json.Unmarshal([]byte(output), &fields)
	value, found := fields[name].(string)
	if !found {
		s.t.Fatalf("sunreach %s: no field %q (%v) in %s", commandLine, name, err, output)
	}
	return value
}

// expectFailure checks that a command fails and mentions expected.
func (s *shell) expectFailure(commandLine, expected string) {
	s.t.Helper()
	if output, diagnostics, err := s.tryCommand(commandLine); err == nil || !strings.Contains(output+diagnostics, expected) {
		s.t.Errorf("sunreach %s: error = %v, expected a failure with %q:\n%s%s", commandLine, err, expected, output, diagnostics)
	}
}

// waitForOutput repeats a command, whatever its exit status, until it mentions expected.
func (s *shell) waitForOutput(commandLine, expected string) string {
	s.t.Helper()
	return waitForText(s.t, expected, func() string {
		output, diagnostics, _ := s.tryCommand(commandLine)
		return output + diagnostics
	})
}

func waitForText(t *testing.T, expected string, getText func() string) (text string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := admin.PollUntil(ctx, func() error {
		if text = getText(); !strings.Contains(text, expected) {
			return os.ErrNotExist
		}
		return nil
	})
	if err != nil {
		t.Fatalf("timed out waiting for %q in:\n%s", expected, text)
	}
	return text
}

// backgroundCommand is a command that runs until it is stopped or the test ends.
type backgroundCommand struct {
	*exec.Cmd
	mutex  sync.Mutex
	output bytes.Buffer
}

func (s *shell) startCommand(commandLine string) *backgroundCommand {
	s.t.Helper()
	command := &backgroundCommand{Cmd: s.createCommand(s.t.Context(), strings.Fields(commandLine)...)}
	command.Stdout, command.Stderr = command, command
	if err := command.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = command.Wait() })
	return command
}

func (c *backgroundCommand) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.Write(data)
}

func (c *backgroundCommand) getOutput() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.String()
}

func (c *backgroundCommand) stopWithSignal(signal syscall.Signal) error {
	if err := c.Process.Signal(signal); err != nil {
		return err
	}
	return c.Wait()
}
