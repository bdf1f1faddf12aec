package architecture

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	modulePrefix = "github.com/sulvane/sunreach/"
	// testSupportDirectory is exempt from the rules, like a test file, so only test files may import it.
	testSupportDirectory = "internal/economy/economytest"
)

func isTestCode(name string) bool {
	return strings.HasSuffix(name, "_test.go") || isWithin(name, testSupportDirectory)
}

var (
	// The simulator replays a seed only if these have no clock, goroutine or I/O of their own.
	deterministicDirectories = []string{"internal/engine/admission", "internal/engine/celltime", "internal/economy", "internal/engine/health", "internal/engine/relay", "internal/engine/catchup", "internal/engine/repair", "internal/engine/replicastore", "internal/engine/replication", "internal/engine/rpc", "internal/engine/local", "internal/engine/peer", "internal/engine/router", "internal/engine/sequencer", "internal/engine/worker", "internal/engine/divergence", "internal/engine/buydate", "internal/engine/shard", "internal/engine/standby", "internal/translation/queries"}
	nondeterministicImports  = []string{"context", "crypto/rand", "crypto/tls", "golang.org/x/sync", "golang.org/x/sys", "google.golang.org/grpc", "net", "os", "syscall"}
	nondeterministicSymbols  = []string{
		"sync.Cond", "sync.WaitGroup", "time.After", "time.AfterFunc", "time.NewTicker", "time.NewTimer", "time.Now", "time.Since",
		"time.Sleep", "time.Tick", "time.Until", "transport.New",
	}
)

// layers is in ascending order. A package imports only from its own layer and those before it.
var layers = []string{
	"internal/base", "internal/economy", "internal/index", "internal/translation", "internal/platform", "internal/engine",
	"internal/service", "internal/clients", "internal/process", "internal/operator", "internal/lab",
}

// The state machine's formats are its own, so it does not see the API's schema.
var schemaImports = []string{modulePrefix + "api", modulePrefix + "client", "google.golang.org/protobuf"}

// findLayer returns the index of name in layers, or -1.
func findLayer(name string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return isWithin(name, layer) })
}

func isImportForbidden(name, imported string) bool {
	layer, importedLayer := findLayer(name), findLayer(strings.TrimPrefix(imported, modulePrefix))
	return layer >= 0 && importedLayer > layer ||
		isWithin(imported, modulePrefix+testSupportDirectory) ||
		isWithin(imported, modulePrefix+"internal/lab") && !isWithin(name, "cmd", "experiments", "internal/lab") ||
		isWithin(name, deterministicDirectories...) && isWithin(imported, nondeterministicImports...) ||
		isWithin(name, "internal/economy") && isWithin(imported, schemaImports...)
}

func isWithin(name string, directories ...string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(name+"/", directory+"/") })
}

// findViolations checks one Go file, whose name is relative to the module.
func findViolations(t *testing.T, name string, source []byte) (violations []string) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	if isWithin(name, "internal") && findLayer(name) < 0 {
		violations = append(violations, name+" is in no layer")
	}
	isDeterministic := isWithin(name, deterministicDirectories...)
	ast.Inspect(file, func(node ast.Node) bool {
		var violation string
		switch node := node.(type) {
		case *ast.ImportSpec:
			imported, _ := strconv.Unquote(node.Path.Value) // The parser has checked the literal.
			if isImportForbidden(name, imported) {
				violation = "imports " + imported
			}
		case *ast.GoStmt, *ast.ChanType:
			if isDeterministic {
				violation = "uses a goroutine or a channel"
			}
		case *ast.SelectorExpr:
			if symbol := fmt.Sprintf("%v.%s", node.X, node.Sel.Name); isDeterministic && slices.Contains(nondeterministicSymbols, symbol) {
				violation = "uses " + symbol
			}
		}
		if violation != "" {
			violations = append(violations, fmt.Sprintf("%s %s", positions.Position(node.Pos()), violation))
		}
		return true
	})
	return violations
}

func TestProductFollowsTheRules(t *testing.T) {
	module := os.DirFS(moduleDirectory)
	for _, directory := range deterministicDirectories {
		if _, err := fs.Stat(module, directory); err != nil {
			t.Error(err)
		}
	}
	for name, source := range readFiles(t, module, ".go") {
		if !isTestCode(name) {
			for _, violation := range findViolations(t, name, source) {
				t.Error(violation)
			}
		}
	}
}

func TestEachRuleIsDetected(t *testing.T) {
	source := []byte(`package sample
import ("net/http"; "` + modulePrefix + `internal/lab/wan")
func run() { go time.Now() }`)
	for name, expectedCount := range map[string]int{"internal/economy/flat/sample.go": 4, "client/sample.go": 1, "cmd/sunreach/sample.go": 0} {
		if violations := findViolations(t, name, source); len(violations) != expectedCount {
			t.Errorf("violations = %q, expected %d", violations, expectedCount)
		}
	}
}

func TestLayerViolationsAreDetected(t *testing.T) {
	source := []byte(`package sample
import ("google.golang.org/protobuf/proto"; "` + modulePrefix + `api/token"; "` + modulePrefix + `internal/translation/protocol")`)
	for name, expectedCount := range map[string]int{
		"internal/economy/market/sample.go": 3, "internal/index/search/sample.go": 1, "internal/engine/shard/sample.go": 0, "internal/other/sample.go": 1,
	} {
		if violations := findViolations(t, name, source); len(violations) != expectedCount {
			t.Errorf("%s: violations = %q, expected %d", name, violations, expectedCount)
		}
	}
}

func TestImportOfTestSupportIsDetected(t *testing.T) {
	source := []byte(`package sample
import "` + modulePrefix + testSupportDirectory + `"`)
	for _, name := range []string{"internal/economy/market/sample.go", "internal/lab/simulator/sample.go", "cmd/sunreach/sample.go"} {
		if violations := findViolations(t, name, source); len(violations) != 1 {
			t.Errorf("%s: violations = %q, expected 1", name, violations)
		}
	}
}
