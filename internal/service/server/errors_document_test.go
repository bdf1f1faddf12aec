package server_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// TestErrorsDocumentListsEveryCode compares docs/errors.md with real HTTP responses.
func TestErrorsDocumentListsEveryCode(t *testing.T) {
	document, err := os.ReadFile("../../../docs/errors.md")
	if err != nil {
		t.Fatal(err)
	}
	documented := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\| (\\w+ \\| \\d+) \\| .+ \\| .+ \\|$").FindAllStringSubmatch(string(document), -1) {
		documented[row[1]] = row[2]
	}
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for code := command.CodeOK; code < command.CodeCount; code++ {
		if code == command.CodeNeedsLookup || code == command.CodeKeyRedirect || code == command.CodeNeedsKeyProbe || code == command.CodeKeyIsUnused {
			continue // These never leave the node.
		}
		world.SetScript(servertest.AnswerCode(code))
		result := sendHTTP(t, world, "/v1/write", transferJSON, "Idempotency-Key", "k")
		actual := fmt.Sprintf("%s | %d", strings.ToLower(strings.TrimPrefix(result.Outcome, "OUTCOME_")), result.status)
		if documented[code.String()] != actual {
			t.Errorf("docs/errors.md has %q for %s; the server answers %q", documented[code.String()], code, actual)
		}
		delete(documented, code.String())
	}
	if len(documented) > 0 {
		t.Errorf("docs/errors.md lists codes that do not exist: %v", documented)
	}
}
