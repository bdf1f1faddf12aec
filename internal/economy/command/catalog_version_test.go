package command_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestCatalogWithAttributesNeedsTheirVersion(t *testing.T) {
	t.Parallel()
	for attributes, hasAttributes := range map[string]bool{"": false, ", properties = { level = 1 }": true, `, display_names = { de = "Gold" }`: true} {
		parsed, err := catalog.Parse([]byte(`assets = [{ id = 1, name = "gold", kind = "currency"` + attributes + " }]"))
		if err != nil {
			t.Fatal(err)
		}
		for _, update := range []command.Command{{Text: parsed.Append(nil)}, {Text: parsed.ComputeDigest(), PartialCatalog: parsed.Append(nil)}} {
			if update.Operation = command.OperationUpdateCatalog; (update.GetMinVersion() >= catalog.AttributesVersion) != hasAttributes {
				t.Errorf("an update with attributes=%q needs version %d", attributes, update.GetMinVersion())
			}
		}
	}
}
