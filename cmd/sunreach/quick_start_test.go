package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/clients/admin"
)

func removeWhitespace(text string) string { return strings.Join(strings.Fields(text), "") }

func TestQuickStart(t *testing.T) {
	t.Parallel()
	runShellPage(t, newShell(t), "quick-start.md", "", "curl")
}

func TestRecipes(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	// An interrupted export leaves an incomplete line.
	if err := os.WriteFile(filepath.Join(sunreach.directory, "ledger.jsonl"), []byte(`{"id":"1`), 0o600); err != nil {
		t.Fatal(err)
	}
	runShellPage(t, sunreach, "recipes.md", "--region europe --region oceania", "curl", "jq")
}

func TestRecipeDoesNotReportTheErrorOfARetryAsFinal(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "recipes.md", "jq")
	document, err := os.ReadFile("../../docs/recipes.md")
	requireNoError(t, err)
	functions := regexp.MustCompile(`(?s)send_write\(\) .*?\nprint_result\(\) [^\n]*\n`).Find(document)
	for firstOutcome, expected := range map[string]string{"PENDING": "unknown", "ERROR": "unauthenticated"} {
		script := string(functions) + `call_api() {
			if [ -e called ]; then outcome=ERROR; else outcome=` + firstOutcome + `; touch called; fi
			echo '{"outcome": "OUTCOME_'$outcome'", "error": {"code": "unauthenticated"}}'
		}
		print_result europe:1 purchase '"buy": {}'`
		output, err := newShell(t).createScriptCommand(t.Context(), script).CombinedOutput()
		if result := strings.TrimSpace(string(output)); err != nil || result != expected {
			t.Errorf("first_outcome=%s: result=%q error=%v, expected %s", firstOutcome, result, err, expected)
		}
	}
}

// requirePrograms skips the test without bash or one of programs, except in CI.
func requirePrograms(t *testing.T, page string, programs ...string) {
	for _, program := range append(programs, "bash") {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%s needs %s", page, program)
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

// createScriptCommand returns a command that runs script with sunreach in its PATH.
func (s *shell) createScriptCommand(ctx context.Context, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, "bash", "-c", script)
	command.Dir, command.WaitDelay = s.directory, time.Second
	command.Env = append(os.Environ(), "PATH="+filepath.Dir(s.executable)+string(os.PathListSeparator)+os.Getenv("PATH"))
	return command
}

// runShellPage runs the shell blocks of a page of docs in order. A text block
// is the expected output, in which "..." matches anything. A block without one
// must exit with status 0.
func runShellPage(t *testing.T, sunreach *shell, page, devFlags string, programs ...string) {
	requirePrograms(t, page, programs...)
	document, err := os.ReadFile("../../docs/" + page)
	if err != nil {
		t.Fatal(err)
	}
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```(?:\n\n```text\n(.*?)```)?").FindAllStringSubmatch(string(document), -1)
	if len(blocks) < 2 || !strings.HasSuffix(blocks[0][1], "\nsunreach dev\n") {
		t.Fatal("expected a block that ends with sunreach dev, and others after it")
	}
	_, banner := sunreach.startDev(devFlags)
	address := regexp.MustCompile(`http://127\.0\.0\.1:\d+`)
	for _, block := range blocks[1:] {
		// The file carries variables and functions from one block to the next.
		script := "set -a; . ./shell-state 2>/dev/null\ntrap '{ export -p; declare -f; } >shell-state' EXIT\n" +
			address.ReplaceAllString(block[1], address.FindString(banner))
		expected := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(removeWhitespace(block[2])), `\.\.\.`, ".*"))
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		// On a loaded machine a request can end pending or unknown. Every block is idempotent.
		err := admin.PollUntil(ctx, func() error {
			output, err := sunreach.createScriptCommand(ctx, script).CombinedOutput()
			if block[2] == "" && err != nil || !expected.MatchString(removeWhitespace(string(output))) {
				return fmt.Errorf("%s\nprinted:\n%s\nexpected:\n%s", block[1], output, block[2])
			}
			return nil
		})
		if cancel(); err != nil {
			t.Fatal(err)
		}
	}
}
