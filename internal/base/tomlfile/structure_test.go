package tomlfile

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func TestDocumentBeyondALimitIsRejected(t *testing.T) {
	var manyKeys strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&manyKeys, "key%d = 1\n", index)
	}
	for _, testCase := range []struct{ text, expected string }{
		{"[a" + strings.Repeat(".a", 5000) + "]", "nested more than 16 levels"},
		{"a" + strings.Repeat(".a", 5000) + " = 1", "nested more than 16 levels"},
		{"a = " + strings.Repeat("[", 5000) + strings.Repeat("]", 5000), "nested more than 16 levels"},
		{"a = " + strings.Repeat("{a=", 5000) + "1" + strings.Repeat("}", 5000), "nested more than 16 levels"},
		{manyKeys.String(), `line 1025: key "key1024" exceeds the limit of 1024`},
		{"a = [" + strings.Repeat("{},", 20_000) + "]\n" + strings.Repeat("[[b]]\n", 20_000), "too many lines follow"},
	} {
		if _, err := DecodeTable[any]([]byte(testCase.text)); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%.30q: error = %.200v, expected it to contain %q", testCase.text, err, testCase.expected)
		}
	}
}

func TestUnknownKeyInEveryRowTakesLinearMemory(t *testing.T) {
	const rowCount = 2000
	for _, text := range []string{
		strings.Repeat("[[rows]]\nid = 1\ncolour = 2\n", rowCount),
		"rows = [\n" + strings.Repeat("\n{id = 1, colour = 2},", rowCount) + "]",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := Decode([]byte(text), &struct{ Rows []struct{ ID int } }{})
		runtime.ReadMemStats(&after)
		if err == nil || err.Error() != `line 3: unknown key "rows.colour"` {
			t.Errorf("error = %v, expected the first unknown key", err)
		}
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > uint64(500*len(text)) {
			t.Errorf("allocated %d bytes for a document of %d", allocatedBytes, len(text))
		}
	}
}
