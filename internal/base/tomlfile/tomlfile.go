// Package tomlfile reads and writes the TOML files that users edit. Decoding
// rejects unknown keys, and its errors name the line and the key.
package tomlfile

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sulvane/sunreach/internal/base/durable"
)

// Decode parses data into target. Keys that data omits keep their values.
func Decode(data []byte, target any) error {
	if err := decodeStrictly(data, target); err != nil {
		return err
	}
	_, err := decodeTable(data, reflect.TypeOf(target))
	return err
}

// DecodeTable parses data without checking it against Schema, and returns its keys in lower case,
// because Decode matches keys to fields in any letter case. The keys of a map in Schema stay as they are.
func DecodeTable[Schema any](data []byte) (map[string]any, error) {
	return decodeTable(data, reflect.TypeFor[Schema]())
}

func decodeTable(data []byte, schema reflect.Type) (map[string]any, error) {
	var table map[string]any
	if err := decodeStrictly(data, &table); err != nil {
		return nil, err
	}
	return table, convertKeysToLowerCase(table, schema)
}

func convertKeysToLowerCase(value any, valueType reflect.Type) error {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			if err := convertKeysToLowerCase(element, valueType); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			childType, _ := findValueType(valueType, key)
			if err := convertKeysToLowerCase(value[key], childType); err != nil {
				return err
			}
			if lowerCaseKey := strings.ToLower(key); lowerCaseKey != key && (valueType == nil || valueType.Kind() != reflect.Map) {
				if _, exists := value[lowerCaseKey]; exists {
					return fmt.Errorf("key %.64q is repeated in another letter case", key)
				}
				value[lowerCaseKey] = value[key]
				delete(value, key)
			}
		}
	}
	return nil
}

func decodeStrictly(data []byte, target any) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	if err := checkStructure(text, reflect.TypeOf(target)); err != nil {
		return err
	}
	err = toml.Unmarshal(text, target)
	if decodeError, found := errors.AsType[*toml.DecodeError](err); found {
		line, column := decodeError.Position()
		return fmt.Errorf("line %d, column %d: %w\n%.2000s", line, column, err, decodeError.String())
	}
	return err
}

// DecodeVersioned is Decode for a document with a format_version key, from 1 to
// supportedVersion. It checks that key first, so that a newer file is reported as such, not by its unknown keys.
func DecodeVersioned(data []byte, supportedVersion int, target any) error {
	keys, err := decodeTable(data, reflect.TypeOf(target))
	if err != nil {
		return err
	}
	version, found := keys["format_version"]
	if !found {
		return fmt.Errorf("format_version is missing; expected %d", supportedVersion)
	}
	if number, isInteger := version.(int64); !isInteger || number < 1 || number > int64(supportedVersion) {
		return fmt.Errorf("format_version=%#v is not supported; this binary reads version %d", version, supportedVersion)
	}
	return decodeStrictly(data, target)
}

// Load applies Decode to the file at path.
func Load(path string, target any) error {
	return decodeFile(path, func(data []byte) error { return Decode(data, target) })
}

// LoadVersioned applies DecodeVersioned to the file at path.
func LoadVersioned(path string, supportedVersion int, target any) error {
	return decodeFile(path, func(data []byte) error { return DecodeVersioned(data, supportedVersion, target) })
}

func decodeFile(path string, decode func(data []byte) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decode(data); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Encode returns the document that Decode parses into value.
func Encode(value any) ([]byte, error) { return toml.Marshal(value) }

// Save replaces the file at path durably with the encoding of value.
func Save(path string, value any, permissions fs.FileMode) error {
	data, err := Encode(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, data, permissions)
}
