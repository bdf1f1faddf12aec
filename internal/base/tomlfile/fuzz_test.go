package tomlfile

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

// The decoder's own strict mode is the reference for unknown keys.
func FuzzDecode(f *testing.F) {
	f.Add([]byte("format_version = 1\n[table]\ncount = 3\n[[rows]]\nname = 'a'\n[labels]\nx.name = 'b'"))
	f.Add([]byte("rows = [{name = 'a', size = 1}]\nTable.Count = 0x10\n'skipped' = ["))
	f.Fuzz(func(t *testing.T, data []byte) {
		type row struct{ Name string }
		type schema struct {
			document
			Rows    []*row
			Labels  map[string]row
			Skipped int `toml:"-"`
		}
		if bytes.ContainsRune(data[:min(len(data), 3)], '\ufeff') || bytes.ContainsRune(data[:min(len(data), 1)], '\ufffd') {
			t.Skip("the reference reads no byte order mark")
		}
		err, expected := Decode(data, new(schema)), toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(new(schema))
		if err == nil && expected != nil || expected == nil && err != nil && strings.Contains(err.Error(), "unknown key") {
			t.Fatalf("error = %v, expected %v", err, expected)
		}
	})
}
