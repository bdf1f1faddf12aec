package catalog

import (
	"bytes"
	"testing"
)

func TestPropertyNamesKeepTheirLetterCase(t *testing.T) {
	for _, properties := range []string{"{ MP = 7 }", "{ mp = 5, MP = 7 }"} {
		file := []byte("[[Assets]]\nID = 1\nname = 'gold'\nkind = 'currency'\n[[Assets]]\nid = 2\nname = 'staff'\nkind = 'unique'\nProperties = " + properties)
		parsed, err := Parse(file)
		if err != nil {
			t.Fatalf("properties = %s: %v", properties, err)
		}
		filtered, err := parsed.FilterFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if reparsed, err := Parse(filtered); err != nil || !bytes.Equal(reparsed.ComputeDigest(), parsed.ComputeDigest()) {
			t.Errorf("properties = %s: FilterFile returned another catalog, with error %v:\n%s", properties, err, filtered)
		}
	}
}
