package token

import (
	"strings"
	"testing"
)

func TestMergeTakesElementwiseMaximum(t *testing.T) {
	merged := Token{0: 36, 2: 5}
	merged.Merge(Token{0: 1, 2: 35, 4: 10})
	merged.Observe(0, 2)
	if actual, expected := merged.String(), "10..z..a"; actual != expected {
		t.Fatalf("merged token = %q, expected %q", actual, expected)
	}
}

func TestParseRejectsMalformedText(t *testing.T) {
	for _, text := range []string{"-1", "a b", "zzzzzzzzzzzzzz", strings.Repeat("1.", 16) + "1", strings.Repeat("0", 300)} {
		if parsed, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %v, expected an error", text, parsed)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("")
	f.Add(Format(3, 1_800_000_000_000_000))
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		if reparsed, err := Parse(parsed.String()); err != nil || reparsed != parsed {
			t.Fatalf("round trip of %q = %v, %v, expected %v", text, reparsed, err, parsed)
		}
	})
}
