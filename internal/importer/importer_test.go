package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/topology"
)

// recorder commits every request, except those of failingPlayer.
type recorder struct {
	Importer
	requests      []string
	failingPlayer string
}

func newRecorder() *recorder {
	r := &recorder{Importer: Importer{
		Layout:  topology.Layout{{Name: "europe", ShardCount: 2}, {Name: "oceania", ShardCount: 2}},
		Catalog: catalog.GetDefault(), Name: "test", WindowSize: 2, ReportProgress: func(Progress) {},
	}}
	r.Submit = func(_ topology.RegionID, call *client.Call) {
		description := call.Write.Player + " " + call.Write.IdempotencyKey
		for _, amount := range call.Write.GetMint().GetAmounts() {
			description += fmt.Sprintf(" %s=%d%s", amount.Asset, amount.Quantity, amount.Attributes)
		}
		r.requests = append(r.requests, description)
		call.WriteResponse.Outcome = sunreachv1.Outcome_OUTCOME_OK
		if call.Write.Player == r.failingPlayer {
			call.WriteResponse.Outcome = sunreachv1.Outcome_OUTCOME_UNKNOWN
		}
		call.Done(call)
	}
	return r
}

func (r *recorder) importText(t testing.TB, text string) (Progress, error) {
	if _, err := r.CheckFile(t.Context(), strings.NewReader(text)); err != nil {
		return Progress{}, err
	}
	return r.ImportFile(t.Context(), strings.NewReader(text))
}

const cleanFile = `player,asset,quantity,attributes
europe:1,gold,100,
europe:1,sunblade,1,"+1,fire"
oceania:2,copper_ore,5,
europe:3,gold,0,
`

func TestEquivalentFilesSendTheSameRequests(t *testing.T) {
	expected := []string{"europe:1 import:test:0 gold=100 sunblade=1+1,fire", "oceania:2 import:test:0 copper_ore=5", "europe:3 import:test:0"}
	for name, text := range map[string]string{
		"clean":            cleanFile,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"semicolons":       strings.Replace(strings.ReplaceAll(cleanFile, ",", ";"), "+1;", "+1,", 1),
		"blank rows":       "\n,,,\n" + strings.ReplaceAll(cleanFile, "\n", ",\n ,,\n"),
		"case and spaces":  strings.NewReplacer("player", " Player ", "europe", "Europe", "gold", " GOLD").Replace(cleanFile),
		"reordered, split": "quantity,attributes,asset,player\n1,\"+1,fire\",sunblade,europe:1\n60,,gold,europe:1\n40,,gold,europe:1\n5,,copper_ore,oceania:2\n0,,gems,europe:3",
	} {
		r := newRecorder()
		if progress, err := r.importText(t, text); err != nil || progress.PlayerCount != 3 || !slices.Equal(r.requests, expected) {
			t.Errorf("%s: %q, %+v, %v", name, r.requests, progress, err)
		}
	}
}

func TestInvalidFileSendsNothing(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                     "the file is empty",
		"player|asset|quantity\n":              `heading "player|asset|quantity"`,
		"player,asset\n":                       `no column "quantity"`,
		"player,asset,quantity,asset\n":        "unknown or repeated",
		cleanFile + "mars:1,gold,1":            `line 6: player "mars:1" names unknown region`,
		cleanFile + "europe:9,glod,1":          `line 6: asset "glod"`,
		cleanFile + "europe:9,gold,-1":         `line 6: quantity "-1"`,
		cleanFile + "europe:9,gold,1.000":      `line 6: quantity "1.000"`,
		cleanFile + "europe:9,gold,1,000":      `cannot have attributes "000"`,
		cleanFile + "europe:9,gold,1,,x":       "field 5",
		cleanFile + "europe:1,gems,1":          `player "europe:1" are not adjacent`,
		cleanFile + "europe:9,sunblade,1,\xff": "must be UTF-8",
		cleanFile + strings.Repeat("europe:9,gold,900000000000000\n", 2): "exceeds its balance_limit",
	} {
		r := newRecorder()
		if _, err := r.importText(t, text); err == nil || !strings.Contains(err.Error(), expected) || len(r.requests) > 0 {
			t.Errorf("error = %v after %d requests, expected it to contain %q", err, len(r.requests), expected)
		}
	}
}

func TestResumeLineSkipsOnlyCommittedPlayers(t *testing.T) {
	r := newRecorder()
	r.failingPlayer = "oceania:2"
	progress, err := r.importText(t, cleanFile)
	if err == nil || progress != (Progress{PlayerCount: 1, ResumeLine: 4}) {
		t.Fatalf("progress = %+v, error = %v", progress, err)
	}
	resumed := newRecorder()
	resumed.FromLine = progress.ResumeLine
	if progress, err := resumed.importText(t, cleanFile); err != nil || progress.PlayerCount != 3 || !slices.Equal(resumed.requests, r.requests[1:]) {
		t.Errorf("requests = %q, progress = %+v, error = %v", resumed.requests, progress, err)
	}
}

func TestLargeInventoryIsSplit(t *testing.T) {
	r := newRecorder()
	text := "player,asset,quantity\n" + strings.Repeat("europe:1,sunblade,1\n", 300) + "europe:1,phoenix_mount,1000\n"
	progress, err := r.importText(t, text)
	if err != nil || progress.PlayerCount != 1 || len(r.requests) != 3 || r.requests[2] != "europe:1 import:test:2 phoenix_mount=1000" ||
		strings.Count(strings.Join(r.requests, ""), "sunblade=1") != 300 {
		t.Errorf("%d requests, progress = %+v, error = %v", len(r.requests), progress, err)
	}
}

func FuzzImport(f *testing.F) {
	f.Add(cleanFile)
	f.Fuzz(func(t *testing.T, text string) {
		r := newRecorder()
		if _, err := r.importText(t, text); err != nil && len(r.requests) > 0 {
			t.Fatalf("an invalid file sent %d requests: %v", len(r.requests), err)
		}
	})
}

// BenchmarkImport reports the client's cost per player of 20 rows, for both passes.
func BenchmarkImport(b *testing.B) {
	r := newRecorder()
	r.Submit = func(_ topology.RegionID, call *client.Call) {
		call.WriteResponse.Outcome = sunreachv1.Outcome_OUTCOME_OK
		call.Done(call)
	}
	stacks := slices.DeleteFunc(slices.Clone(r.Catalog.ListAssets()), func(asset catalog.Asset) bool { return asset.Kind != catalog.KindStackable })
	text := []byte("player,asset,quantity\n")
	for index := range 20 * b.N {
		text = fmt.Appendf(text, "europe:%d,%s,5\n", index/20, stacks[index*7%len(stacks)].Name)
	}
	b.ResetTimer()
	if _, err := r.importText(b, string(text)); err != nil {
		b.Fatal(err)
	}
}
