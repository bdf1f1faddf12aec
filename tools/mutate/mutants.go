package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mutant replaces source[start:end] with replacement.
type mutant struct {
	source      []byte
	start, end  int
	replacement string
	// position is where the coverage profile tells whether the change executes.
	position    token.Position
	description string
}

func (m mutant) String() string {
	return fmt.Sprintf("%s:%d:%d: %s", filepath.Base(m.position.Filename), m.position.Line, m.position.Column, m.description)
}

func (m mutant) buildSource() []byte {
	return slices.Concat(m.source[:m.start], []byte(m.replacement), m.source[m.end:])
}

var operatorReplacements = map[token.Token]token.Token{
	token.LSS: token.LEQ, token.LEQ: token.LSS, token.GTR: token.GEQ, token.GEQ: token.GTR,
	token.EQL: token.NEQ, token.NEQ: token.EQL, token.LAND: token.LOR, token.LOR: token.LAND,
	token.ADD: token.SUB, token.SUB: token.ADD, token.MUL: token.QUO, token.QUO: token.MUL,
}

func listMutants(target goPackage) ([]mutant, error) {
	var mutants []mutant
	for _, name := range target.GoFiles {
		path := filepath.Join(target.Dir, name)
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		finder := mutantFinder{fileSet: token.NewFileSet(), source: source}
		file, err := parser.ParseFile(finder.fileSet, path, source, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		if !ast.IsGenerated(file) {
			ast.Inspect(file, finder.visitNode)
		}
		mutants = append(mutants, finder.mutants...)
	}
	return mutants, nil
}

// mutantFinder leaves removed code in a branch that never runs, so that its variables and imports stay in use.
type mutantFinder struct {
	fileSet *token.FileSet
	source  []byte
	mutants []mutant
}

func (f *mutantFinder) visitNode(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.BinaryExpr:
		if replacement, exists := operatorReplacements[node.Op]; exists && !isErrorCheck(node) {
			f.addMutant(node.OpPos, node.OpPos+token.Pos(len(node.Op.String())), replacement.String(),
				fmt.Sprintf("%s becomes %s in", node.Op, replacement), node)
		}
	case *ast.IfStmt:
		if !isErrorCheck(node.Cond) {
			f.wrapNode(node.Cond, "false && (%s)", "never true:")
		} else if assignment, ok := node.Init.(*ast.AssignStmt); ok && len(assignment.Lhs) == 1 {
			f.skipErrorCalls(assignment.Rhs)
		}
	case *ast.CallExpr:
		switch name := types.ExprString(node.Fun); name {
		case "errors.Join":
			f.skipErrorCalls(node.Args)
		case "min", "max":
			f.addMutant(node.Fun.Pos(), node.Fun.End(), map[string]string{"min": "max", "max": "min"}[name], "min and max swapped in", node)
		}
	case *ast.BlockStmt:
		f.skipStatements(node.List)
	case *ast.CaseClause:
		f.skipStatements(node.Body)
	case *ast.CommClause:
		f.skipStatements(node.Body)
	}
	return true
}

// isErrorCheck matches "err != nil", whose mutants every test kills or none does.
func isErrorCheck(expression ast.Expr) bool { return types.ExprString(expression) == "err != nil" }

func (f *mutantFinder) skipErrorCalls(expressions []ast.Expr) {
	for _, expression := range expressions {
		if _, isCall := expression.(*ast.CallExpr); isCall {
			f.wrapNode(expression, "(func() error { if false { return %s }; return nil })()", "not called:")
		}
	}
}

func (f *mutantFinder) skipStatements(statements []ast.Stmt) {
	for _, statement := range statements {
		switch statement := statement.(type) {
		case *ast.AssignStmt:
			if statement.Tok == token.DEFINE {
				continue
			}
		case *ast.ExprStmt, *ast.IncDecStmt:
		default:
			continue
		}
		f.wrapNode(statement, "if false { %s }", "removed:")
	}
}

func (f *mutantFinder) getText(node ast.Node) string {
	return string(f.source[f.fileSet.Position(node.Pos()).Offset:f.fileSet.Position(node.End()).Offset])
}

func (f *mutantFinder) wrapNode(node ast.Node, format, label string) {
	f.addMutant(node.Pos(), node.End(), fmt.Sprintf(format, f.getText(node)), label, node)
}

func (f *mutantFinder) addMutant(start, end token.Pos, replacement, label string, context ast.Node) {
	position := f.fileSet.Position(start)
	f.mutants = append(f.mutants, mutant{
		source: f.source, start: position.Offset, end: f.fileSet.Position(end).Offset, replacement: replacement, position: position,
		description: fmt.Sprintf("%s %.120s", label, strings.Join(strings.Fields(f.getText(context)), " ")),
	})
}
