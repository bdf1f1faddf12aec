package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// The decoder recurses for each level, and searches all keys that it has seen
// for each key. These limits keep its stack small and its time linear.
const (
	// maxDepth bounds the keys and arrays that enclose a value.
	maxDepth = 16
	// maxKeyPathCount bounds the distinct keys. The elements of an array share theirs.
	maxKeyPathCount = 1024
	// maxRescanCount bounds the inline values times the lines that follow them.
	maxRescanCount = 1 << 28
)

// keyPath is a distinct key of a document, such as assets.name.
type keyPath struct {
	name  string
	depth int
	// valueType is the type that receives the key's value, or nil if any key may follow.
	valueType reflect.Type
	children  map[string]*keyPath
}

// structureChecker finds the first unknown key or exceeded limit in one pass.
// The decoder's strict mode formats every unknown key in time that grows with the document.
type structureChecker struct {
	parser           unstable.Parser
	keyPathCount     int
	inlineValueCount int
}

// checkStructure checks that text is within the limits, and has only keys of targetType.
func checkStructure(text []byte, targetType reflect.Type) error {
	var checker structureChecker
	checker.parser.Reset(text)
	root := &keyPath{valueType: targetType}
	for table, rescanCount := root, 0; checker.parser.NextExpression(); {
		expression := checker.parser.Expression()
		var err error
		if rescanCount += checker.inlineValueCount; rescanCount > maxRescanCount {
			keys := expression.Key()
			keys.Next()
			return checker.newError(keys.Node(), "too many lines follow %d inline values; write large arrays as [[tables]]", checker.inlineValueCount)
		} else if expression.Kind == unstable.KeyValue {
			err = checker.checkKeyValue(table, expression, 0)
		} else {
			table, err = checker.resolveKey(root, expression)
		}
		if err != nil {
			return err
		}
	}
	if failure, found := errors.AsType[*unstable.ParserError](checker.parser.Error()); found {
		// Highlight is a subslice of text.
		preceding := text[:min(cap(text)-cap(failure.Highlight), len(text))]
		return fmt.Errorf("line %d, column %d: %w", 1+bytes.Count(preceding, []byte("\n")), len(preceding)-bytes.LastIndexByte(preceding, '\n'), failure)
	}
	return checker.parser.Error()
}

func (c *structureChecker) newError(key *unstable.Node, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %s", c.parser.Shape(key.Raw).Start.Line, fmt.Sprintf(format, arguments...))
}

// resolveKey returns the path of node's dotted key below path.
func (c *structureChecker) resolveKey(path *keyPath, node *unstable.Node) (*keyPath, error) {
	for keys := node.Key(); keys.Next(); {
		key := keys.Node()
		child := path.children[string(key.Data)]
		if child == nil {
			valueType, isKnown := findValueType(path.valueType, string(key.Data))
			child = &keyPath{name: strings.TrimPrefix(fmt.Sprintf("%s.%.64s", path.name, key.Data), "."), depth: path.depth + 1, valueType: valueType}
			switch c.keyPathCount++; {
			case !isKnown:
				return nil, c.newError(key, "unknown key %q", child.name)
			case child.depth > maxDepth:
				return nil, c.newError(key, "key %q is nested more than %d levels deep", child.name, maxDepth)
			case c.keyPathCount > maxKeyPathCount:
				return nil, c.newError(key, "key %q exceeds the limit of %d different keys", child.name, maxKeyPathCount)
			case path.children == nil:
				path.children = map[string]*keyPath{}
			}
			path.children[string(key.Data)] = child
		}
		path = child
	}
	return path, nil
}

func (c *structureChecker) checkKeyValue(table *keyPath, node *unstable.Node, arrayDepth int) error {
	path, err := c.resolveKey(table, node)
	if err != nil {
		return err
	}
	keys := node.Key()
	keys.Next()
	return c.checkValue(path, keys.Node(), node.Value(), arrayDepth)
}

func (c *structureChecker) checkValue(path *keyPath, key, value *unstable.Node, arrayDepth int) error {
	if path.depth+arrayDepth > maxDepth {
		return c.newError(key, "the value of key %q is nested more than %d levels deep", path.name, maxDepth)
	}
	for children := value.Children(); children.Next(); {
		var err error
		if c.inlineValueCount++; value.Kind == unstable.Array {
			err = c.checkValue(path, key, children.Node(), arrayDepth+1)
		} else {
			err = c.checkKeyValue(path, children.Node(), arrayDepth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findValueType returns the type that receives key in a table of tableType. A
// type that cannot receive a table is left for the decoder to report.
func findValueType(tableType reflect.Type, key string) (valueType reflect.Type, isKnown bool) {
	if tableType == nil {
		return nil, true
	}
	switch tableType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return findValueType(tableType.Elem(), key)
	case reflect.Map:
		return tableType.Elem(), true
	case reflect.Struct:
		for field := range tableType.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if field.Anonymous && name == "" && field.Type.Kind() == reflect.Struct {
				if valueType, isKnown = findValueType(field.Type, key); isKnown {
					return valueType, true
				}
			} else if field.IsExported() && name != "-" && strings.ToLower(cmp.Or(name, field.Name)) == strings.ToLower(key) { //nolint:staticcheck // The decoder does not fold like EqualFold.
				return field.Type, true
			}
		}
		return nil, false
	default:
		return nil, true
	}
}
