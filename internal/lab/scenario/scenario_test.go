package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func writeFile(t testing.TB, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestBuiltinsLoadAndRoundTrip(t *testing.T) {
	for _, name := range ListBuiltins() {
		builtin, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		encoded, err := builtin.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if len(builtin.Drops) == 0 {
			builtin.Drops = nil // A file may clear those of its base, and Encode omits an empty array.
		}
		reloaded, err := Load(writeFile(t, t.TempDir(), name+".toml", string(encoded)))
		if err != nil || !reflect.DeepEqual(reloaded, builtin) {
			t.Errorf("%s: reloaded as %+v with error %v, expected %+v", name, reloaded, err, builtin)
		}
	}
}

func TestScaleChangesOnlyTheBackground(t *testing.T) {
	drop, err := Load("drop")
	if err != nil {
		t.Fatal(err)
	}
	drop.ApplyScale()
	if drop.Population.PlayerCount != 4_000_000 || drop.Population.ListingCount != 300_000 ||
		drop.Background.WritesPerSecond != 15_000 || drop.Drops[0].ParticipantCount != 400_000 {
		t.Errorf("drop at the default scale = %+v", drop)
	}
	if start, hasEvent := drop.GetEventStart(); !hasEvent || start != 10*time.Second {
		t.Errorf("event start = %v, %t, expected 10s", start, hasEvent)
	}
}

func TestFilesInheritAndOverridesApplyLast(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory, "parent.toml", "\ufeffbase = 'drop'\r\n[background.writes]\r\nloot = 1\r\n")
	path := writeFile(t, directory, "child.toml", "base = 'parent.toml'\n[world]\nregions = [{ name = 'europe', weight = 1 }]\n")
	loaded, err := Load(path, "drops.0.stock_count=7", "duration=1m", "closed_loop.in_flight_count = 3", "scale=1")
	if err != nil {
		t.Fatal(err)
	}
	actual := []any{
		loaded.Name, loaded.Background.Writes.Loot, loaded.Background.Writes.Vendor, len(loaded.World.Regions),
		loaded.Drops[0].StockCount, loaded.Drops[0].AuctionCount, loaded.Duration.Duration, loaded.ClosedLoop.InFlightCount, loaded.Scale,
	}
	if expected := []any{"child", 1.0, 20.0, 1, 7, 50, time.Minute, 3, 1.0}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("keys = %v, expected %v", actual, expected)
	}
}

func TestKeysInAnyLetterCaseOverrideTheBase(t *testing.T) {
	loaded, err := Load(writeFile(t, t.TempDir(), "typed.TOML", "Base = 'drop'\nDuration = '70s'\n[Background]\nWrites_Per_Second = 7"), "Warmup=9s")
	if err != nil {
		t.Fatal(err)
	}
	actual := []any{loaded.Name, len(loaded.Drops), loaded.Duration.Duration, loaded.Background.WritesPerSecond, loaded.Warmup.Duration}
	if expected := []any{"typed", 1, 70 * time.Second, 7.0, 9 * time.Second}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("keys = %v, expected %v", actual, expected)
	}
}

func TestErrorsNameTheKeyAndValue(t *testing.T) {
	directory := t.TempDir()
	for _, test := range []struct{ reference, override, expected string }{
		{"dorp", "scale=1", `"dorp" is neither a .toml file nor one of: all-operations, backlog,`},
		{writeFile(t, directory, "typo.toml", "\n[client]\ntimeuot = '1s'"), "scale=1", `line 3: unknown key "client.timeuot"`},
		{writeFile(t, directory, "cycle.toml", "base = 'cycle.toml'"), "scale=1", "refers to itself"},
		{writeFile(t, directory, "empty.toml", ""), "scale=1", "has no keys"},
		{"drop", "scale", "path=value"},
		{"drop", "scale=nan", "scale=NaN must be between"},
		{"drop", "format_version=2", "format_version=2"},
		{"drop", "client.timeout=soon", `invalid duration "soon"`},
		{"drop", "drops.1.price=1", `"1" is not an index of an array of length 1`},
		{"drop", "drops.0.region=mars", `drops.0.region="mars" is not in world.regions`},
		{"drop", "drops.0.at=20s", "drops.0.at=20s plus its duration 10s is after"},
		{"drop", "background.roaming_share=2", "background.roaming_share=2 must be between 0 and 1"},
		{"drop", "background.reads={}", "background.reads="},
		{"stall", "stalls.max_pause=6s", "stalls.max_pause=6s must be between 1ms and 5s"},
		{"stall", "stalls.at=29500ms", "stalls.at=29.5s plus its duration 1s is after"},
		{"hot-player", "hot_keys.0.kind=guild", `hot_keys.0.kind="guild"`},
		{"backlog", "faults.0.link=['europe']", "must name two different regions"},
		{"node-loss", "faults.0.external=true", `faults.0.node="busiest" must be a node's name`},
		{"retry-failover", "faults.0.leader_of=drops.1", `faults.0.leader_of="drops.1"`},
	} {
		if _, err := Load(test.reference, test.override); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Load(%q, %q) = %v, expected an error with %q", test.reference, test.override, err, test.expected)
		}
	}
}

func FuzzOverride(f *testing.F) {
	for _, override := range []string{"scale=1", "drops.0.curve.0.duration=1ms", "faults=[{kind='cut'}]", "a.0.b=", "world.regions=[]"} {
		f.Add(override)
	}
	f.Fuzz(func(t *testing.T, override string) {
		if loaded, err := Load("node-loss", override); err == nil {
			if _, err := loaded.Encode(); err != nil {
				t.Errorf("override %q gives a scenario that cannot be encoded: %v", override, err)
			}
		}
	})
}
