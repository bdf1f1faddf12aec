package main

import (
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func parseCommandLine(t *testing.T, text string) (*commandLine, error) {
	t.Helper()
	parsed := &commandLine{}
	parser, err := kong.New(parsed, listParserOptions()...)
	if err != nil {
		t.Fatal(err)
	}
	_, err = parser.Parse(strings.Fields(text))
	return parsed, err
}

func TestZeroPaddedIntegersAreDecimal(t *testing.T) {
	parsed, err := parseCommandLine(t, "drop create sunblade --stock 0200 --price 0500 --weight europe=010,oceania=09 --draw 010m")
	if created := parsed.Drop.Create; err != nil || created.Stock != 200 || created.Price != 500 ||
		created.Weights["europe"] != 10 || created.Weights["oceania"] != 9 || *created.Draw != 10*time.Minute {
		t.Errorf("flags = %+v, error = %v", created, err)
	}
	if parsed, err := parseCommandLine(t, "listing remove 0100"); err != nil || parsed.Listing.Remove.Listing != 100 {
		t.Errorf("listing = %d, error = %v, expected 100", parsed.Listing.Remove.Listing, err)
	}
	if parsed, err := parseCommandLine(t, "bench --seed 010"); err != nil || parsed.Bench.Seed != 10 {
		t.Errorf("seed = %d, error = %v, expected 10", parsed.Bench.Seed, err)
	}
	for _, text := range []string{"0x10", "0b11", "1.5", "-1", "4294967296"} {
		if _, err := parseCommandLine(t, "drop create sunblade --stock="+text); err == nil || !strings.Contains(err.Error(), `--stock: "`+text+`"`) {
			t.Errorf("--stock=%s: error = %v, expected one with the flag and its value", text, err)
		}
	}
}
