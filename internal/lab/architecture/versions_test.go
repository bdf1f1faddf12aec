package architecture

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	// supersededFilePattern matches the files with the rules, frames or conversions of one released version.
	supersededFilePattern = regexp.MustCompile(`version\d+\.go$`)
	// selectingFilePattern matches the files that choose between those and the current code.
	selectingFilePattern   = regexp.MustCompile(`(^|/)(version|upgrade|apiversion|superseded)\.go$`)
	versionConstantPattern = regexp.MustCompile(`^format\.Version\d+$`)
)

func isVersionConstant(expression ast.Expr) bool {
	selector, isSelector := expression.(*ast.SelectorExpr)
	return isSelector && versionConstantPattern.MatchString(fmt.Sprintf("%v.%s", selector.X, selector.Sel.Name))
}

// listDeclaredNames returns the functions, types, constants and variables of a file, without its methods.
func listDeclaredNames(file *ast.File) (names []string) {
	for _, declaration := range file.Decls {
		switch declaration := declaration.(type) {
		case *ast.FuncDecl:
			if declaration.Recv == nil {
				names = append(names, declaration.Name.Name)
			}
		case *ast.GenDecl:
			for _, specification := range declaration.Specs {
				switch specification := specification.(type) {
				case *ast.TypeSpec:
					names = append(names, specification.Name.Name)
				case *ast.ValueSpec:
					for _, name := range specification.Names {
						names = append(names, name.Name)
					}
				}
			}
		}
	}
	return names
}

// findVersionViolations finds the comparisons with a version in current code, and the names of
// superseded files that the state machine's current code uses.
func findVersionViolations(t *testing.T, module fs.FS) (violations []string) {
	positions := token.NewFileSet()
	currentFiles, supersededNames := map[string]*ast.File{}, map[string]bool{}
	for name, source := range readFiles(t, module, ".go") {
		if isTestCode(name) || isWithin(name, "internal/lab", "experiments", "tools") || selectingFilePattern.MatchString(name) {
			continue
		}
		file, err := parser.ParseFile(positions, name, source, 0) // Resolves local names.
		if err != nil {
			t.Fatal(err)
		}
		if !supersededFilePattern.MatchString(name) {
			currentFiles[name] = file
		} else if isWithin(name, "internal/economy") {
			for _, declared := range listDeclaredNames(file) {
				supersededNames[path.Dir(name)+"."+declared] = declared != "_"
			}
		}
	}
	for name, file := range currentFiles {
		var inspectNode func(ast.Node) bool
		inspectNode = func(node ast.Node) bool {
			var violation string
			switch node := node.(type) {
			case *ast.BinaryExpr:
				if isVersionConstant(node.X) || isVersionConstant(node.Y) {
					violation = "compares with a version"
				}
			case *ast.CaseClause:
				if slices.ContainsFunc(node.List, isVersionConstant) {
					violation = "compares with a version"
				}
			case *ast.SelectorExpr: // A field or a method may have the name of a declaration.
				ast.Inspect(node.X, inspectNode)
				return false
			case *ast.KeyValueExpr:
				ast.Inspect(node.Value, inspectNode)
				return false
			case *ast.Field:
				ast.Inspect(node.Type, inspectNode)
				return false
			case *ast.Ident:
				if node.Obj == nil && supersededNames[path.Dir(name)+"."+node.Name] {
					violation = "uses the superseded " + node.Name
				}
			}
			if violation != "" {
				violations = append(violations, fmt.Sprintf("%s %s", positions.Position(node.Pos()), violation))
			}
			return true
		}
		ast.Inspect(file, inspectNode)
	}
	slices.Sort(violations)
	return violations
}

func TestCurrentCodeIsApartFromSupersededCode(t *testing.T) {
	t.Parallel()
	for _, violation := range findVersionViolations(t, os.DirFS(moduleDirectory)) {
		t.Error(violation)
	}
}

func TestEachVersionViolationIsDetected(t *testing.T) {
	t.Parallel()
	const usage = "package market\nvar isOld = version < format.Version4 && hasOutage()"
	violations := findVersionViolations(t, fstest.MapFS{
		"internal/economy/market/outages_version3.go": {Data: []byte("package market\nfunc hasOutage() bool { return version < format.Version4 }")},
		"internal/economy/market/version.go":          {Data: []byte(usage)},
		"internal/economy/market/listing.go":          {Data: []byte(usage)},
	})
	if len(violations) != 2 || strings.Count(fmt.Sprint(violations), "listing.go") != 2 {
		t.Errorf("violations = %q, expected 2 in listing.go", violations)
	}
}
