package tomlfile

import (
	"strings"
	"testing"
)

type document struct {
	FormatVersion int `toml:"format_version"`
	Table         struct {
		Count int `toml:"count"`
	} `toml:"table"`
}

func TestDecodeAcceptsWindowsFiles(t *testing.T) {
	var decoded document
	if err := DecodeVersioned([]byte("\ufeffformat_version = 1\r\n[table]\r\ncount = 3\r\n"), 1, &decoded); err != nil || decoded.Table.Count != 3 {
		t.Errorf("decoded %+v, error = %v", decoded, err)
	}
}

func TestDecodeErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"format_version = 1\n[table]\ncuont = 3":     `line 3: unknown key "table.cuont"`,
		"format_version = 1\n[table]\ncount = \"3\"": "line 3, column 9",
		"format_version = 2\nfuture_key = 1":         "format_version=2 is not supported",
		"[table]\ncount = 3\nCount = 4":              `key "Count" is repeated`,
		"[table]\ncount = 3":                         "format_version is missing",
	} {
		if err := DecodeVersioned([]byte(text), 1, &document{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}
