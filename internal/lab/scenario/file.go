package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/scenarios"
)

const (
	// rootName is the built-in scenario that supplies every default.
	rootName      = "steady"
	fileExtension = ".toml"
	maxBaseDepth  = 16
)

// table is a decoded TOML table.
type table = map[string]any

// ListBuiltins returns the names of the built-in scenarios in ascending order.
func ListBuiltins() []string {
	// The pattern is well formed, so Glob cannot fail.
	names, _ := fs.Glob(scenarios.Files, "*"+fileExtension)
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, fileExtension)
	}
	slices.Sort(names)
	return names
}

// Load returns the validated scenario that reference names: a built-in, or a
// file if it ends in ".toml". Each override has the form "path=value", such as
// "drops.0.stock_count=20", where value is a TOML value or a bare string.
func Load(reference string, overrides ...string) (*Scenario, error) {
	merged, err := loadTable(reference, "", 0)
	if err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if err := applyOverride(merged, override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	data, err := toml.Marshal(merged)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", reference, err)
	}
	loaded := &Scenario{}
	if err = tomlfile.Decode(data, loaded); err == nil {
		loaded.Name = strings.TrimSuffix(filepath.Base(reference), filepath.Ext(reference))
		err = loaded.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", reference, err)
	}
	return loaded, nil
}

// Encode returns a file that describes the scenario without a base.
func (s *Scenario) Encode() ([]byte, error) { return toml.Marshal(s) }

// loadTable returns the keys of reference merged over those of its bases. A
// relative file name is resolved against directory.
func loadTable(reference, directory string, depth int) (table, error) {
	if depth > maxBaseDepth {
		return nil, fmt.Errorf("base %q is nested more than %d levels deep, or refers to itself", reference, maxBaseDepth)
	}
	data, directory, err := readSource(reference, directory)
	if err != nil {
		return nil, err
	}
	// Decoding each file by itself reports errors with that file's line numbers.
	decoded := &Scenario{}
	own, err := tomlfile.DecodeTable[any](data)
	if err := cmp.Or(err, tomlfile.Decode(data, decoded)); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", reference, err)
	}
	if len(own) == 0 {
		return nil, fmt.Errorf("scenario %s: the file has no keys", reference)
	}
	delete(own, "base")
	if reference == rootName {
		return own, nil
	}
	merged, err := loadTable(cmp.Or(decoded.Base, rootName), directory, depth+1)
	if err != nil {
		return nil, err
	}
	mergeTables(merged, own)
	return merged, nil
}

// readSource returns the text of reference and the directory of its bases.
func readSource(reference, directory string) (data []byte, baseDirectory string, err error) {
	if !strings.EqualFold(filepath.Ext(reference), fileExtension) {
		if data, err = scenarios.Files.ReadFile(reference + fileExtension); err != nil {
			return nil, "", fmt.Errorf("scenario %q is neither a %s file nor one of: %s",
				reference, fileExtension, strings.Join(ListBuiltins(), ", "))
		}
		return data, "", nil
	}
	if !filepath.IsAbs(reference) {
		reference = filepath.Join(directory, reference)
	}
	data, err = os.ReadFile(reference)
	return data, filepath.Dir(reference), err
}

// mergeTables merges tables key by key. Any other value, an array too, replaces the old one.
func mergeTables(destination, source table) {
	for key, value := range source {
		sourceChild, isSourceTable := value.(table)
		destinationChild, isDestinationTable := destination[key].(table)
		if isSourceTable && isDestinationTable {
			mergeTables(destinationChild, sourceChild)
		} else {
			destination[key] = value
		}
	}
}

func applyOverride(root table, override string) error {
	path, text, hasValue := strings.Cut(override, "=")
	if !hasValue {
		return errors.New("expected the form path=value")
	}
	var parsed struct{ Value any }
	if toml.Unmarshal([]byte("Value = "+text), &parsed) != nil {
		parsed.Value = strings.TrimSpace(text)
	}
	_, err := setValue(root, strings.Split(strings.ToLower(strings.TrimSpace(path)), "."), parsed.Value)
	return err
}

// setValue returns container with value stored at path.
func setValue(container any, path []string, value any) (updated any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	switch container := container.(type) {
	case nil:
		return setValue(table{}, path, value)
	case table:
		container[path[0]], err = setValue(container[path[0]], path[1:], value)
		return container, err
	case []any:
		index, err := strconv.Atoi(path[0])
		if err != nil || index < 0 || index >= len(container) {
			return nil, fmt.Errorf("%q is not an index of an array of length %d", path[0], len(container))
		}
		container[index], err = setValue(container[index], path[1:], value)
		return container, err
	default:
		return nil, fmt.Errorf("%q is below %v, which is neither a table nor an array", path[0], container)
	}
}
