package catalog

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

const (
	customAssets = `assets = [
  { id = 1, name = "gold", kind = "currency", balance_limit = 500 },
  { id = 2, name = "crown", kind = "unique", display_name = "King's \"Épée\"", category = "armor", soulbound = true, display_names = { de = "Krone" }, properties = { level = 9 } },
]
`
	customRules = `[market]
listing_deposit_basis_points = 100
sale_fee_basis_points = 500
max_listing_duration = "36h30m"
[inventory]
capacity_slots = 20
[retention]
ledger = "720h"
ledger_bytes_per_shard = 5000000000
idempotency_keys = "48h0m10s"
`
	customFile = customAssets + customRules
)

func checkFile(t *testing.T, currentFile, nextFile string, isPruningConfirmed bool) ([]Change, error) {
	t.Helper()
	current, err := Parse([]byte(currentFile))
	if err != nil {
		t.Fatal(err)
	}
	next, err := Parse([]byte(nextFile))
	if err != nil {
		t.Fatal(err)
	}
	omissions, err := FindOmissions(next, []byte(nextFile))
	if err != nil {
		t.Fatal(err)
	}
	changes := current.ListChanges(next, omissions)
	return changes, CheckChanges(changes, isPruningConfirmed, "confirm_pruning")
}

func TestNoSettingIsResetByOmission(t *testing.T) {
	omissions := []string{", balance_limit = 500", `, display_name = "King's \"Épée\""`, `, category = "armor"`, ", soulbound = true",
		`, display_names = { de = "Krone" }`, ", properties = { level = 9 }"}
	for line := range strings.Lines(customRules) {
		if !strings.HasPrefix(line, "[") {
			omissions = append(omissions, line)
		}
	}
	// An asset also has an ID, a name and a kind, which cannot change.
	if expected := reflect.TypeFor[Rules]().NumField() + reflect.TypeFor[Asset]().NumField() - 3; len(omissions) != expected {
		t.Errorf("the test omits %d settings, but a catalog has %d", len(omissions), expected)
	}
	for _, omission := range omissions {
		key, _, _ := strings.Cut(strings.TrimPrefix(omission, ", "), " ")
		changes, err := checkFile(t, customFile, strings.Replace(customFile, omission, "", 1), true)
		if len(changes) != 1 || err == nil || !strings.Contains(err.Error(), "."+key+": ") {
			t.Errorf("without key=%s: changes=%v and error=%v; expected a refusal that names the key", key, changes, err)
		}
	}
	if changes, err := checkFile(t, customAssets, customAssets, false); len(changes) > 0 || err != nil {
		t.Errorf("omitted keys that have their defaults give changes=%v and error=%v", changes, err)
	}
}

func TestOnlyPruningNeedsConfirmation(t *testing.T) {
	for _, test := range []struct {
		old, replacement, expected string
		isPruning                  bool
	}{
		{`"720h"`, `"719h"`, `retention.ledger: "720h" -> "719h"`, true},
		{`"720h"`, `"721h"`, `retention.ledger: "720h" -> "721h"`, false},
		{"5000000000", "4000000000", "retention.ledger_bytes_per_shard: 5000000000 -> 4000000000", true},
		{"5000000000", "6000000000", "retention.ledger_bytes_per_shard: 5000000000 -> 6000000000", false},
		{"5000000000", "0", "retention.ledger_bytes_per_shard: 5000000000 -> 0", false},
		{`"48h0m10s"`, `"24h"`, `retention.idempotency_keys: "48h0m10s" -> "24h"`, true},
		{`"48h0m10s"`, `"49h"`, `retention.idempotency_keys: "48h0m10s" -> "49h"`, false},
		{`"36h30m"`, `"10m"`, `market.max_listing_duration: "36h30m" -> "10m"`, false},
		{`"36h30m"`, `"40h"`, `market.max_listing_duration: "36h30m" -> "40h"`, false},
		{"sale_fee_basis_points = 500", "Sale_Fee_Basis_Points = 0", "market.sale_fee_basis_points: 500 -> 0", false},
		{"soulbound = true", "soulbound = false", "assets.crown.soulbound: true -> false", false},
		{"assets = [", `assets = [{ id = 3, name = "ore", kind = "stackable" },`, "assets.ore: new, id=3 kind=stackable", false},
	} {
		for _, isConfirmed := range []bool{false, true} {
			changes, err := checkFile(t, customFile, strings.Replace(customFile, test.old, test.replacement, 1), isConfirmed)
			if len(changes) != 1 || changes[0].String() != test.expected || (err != nil) != (test.isPruning && !isConfirmed) {
				t.Errorf("is_confirmed=%t: changes=%v and error=%v; expected %+v", isConfirmed, changes, err, test)
			}
		}
	}
	if _, err := checkFile(t, strings.Replace(customFile, "5000000000", "0", 1), customFile, false); err == nil {
		t.Error("a first size limit needed no confirmation")
	}
}

func TestFormattedFileParsesToAnEqualCatalog(t *testing.T) {
	for _, source := range []string{customFile, customAssets, defaultFile} {
		original, _ := Parse([]byte(source))
		file, err := original.FormatFile()
		if err != nil {
			t.Fatal(err)
		}
		if parsed, err := Parse(file); err != nil || !bytes.Equal(parsed.Append(nil), original.Append(nil)) {
			t.Errorf("error=%v, or the catalog differs, for:\n%s", err, file)
		}
	}
}
