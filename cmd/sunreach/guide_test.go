package main

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// findCodeBlocks returns the contents of the fenced blocks in document that are marked with language.
func findCodeBlocks(document []byte, language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(document, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// TestGuide checks that the Go blocks of docs/guide.md are examples/game/main.go,
// and that the page's second shell block prints its text block.
func TestGuide(t *testing.T) {
	t.Parallel()
	document, err := os.ReadFile("../../docs/guide.md")
	if err != nil {
		t.Fatal(err)
	}
	program, err := os.ReadFile("../../examples/game/main.go")
	if err != nil {
		t.Fatal(err)
	}
	remainder := string(program) + "\n"
	for index, block := range findCodeBlocks(document, "go") {
		var found bool
		if remainder, found = strings.CutPrefix(remainder, block+"\n"); !found {
			t.Fatalf("the Go block at index=%d of docs/guide.md differs from examples/game/main.go:\n%s", index, block)
		}
	}
	if remainder != "" {
		t.Fatalf("docs/guide.md lacks the end of examples/game/main.go:\n%s", remainder)
	}

	scripts, outputs := findCodeBlocks(document, "sh"), findCodeBlocks(document, "text")
	if len(scripts) != 2 || len(outputs) != 1 || !strings.HasSuffix(scripts[0], "\nsunreach dev\n") {
		t.Fatal("expected a shell block that ends with sunreach dev, one that runs the game, and one text block")
	}
	sunreach := newShell(t)
	// The compiler's time does not count against the script's timeout.
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", sunreach.directory, "../../examples/game").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	_, banner := sunreach.startDev("--region europe --region oceania")
	grpcAddress := strings.TrimSpace(regexp.MustCompile(` 127\.0\.0\.1:\d+`).FindString(banner))
	script := strings.NewReplacer("127.0.0.1:7401", grpcAddress, "go run ./examples/game", "./game").Replace(scripts[1])
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	command := sunreach.createScriptCommand(ctx, script)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	if output, err := command.Output(); err != nil || string(output) != outputs[0] {
		t.Fatalf("error=%v: %s\nprinted:\n%s\nexpected:\n%s", err, &diagnostics, output, outputs[0])
	}
}
