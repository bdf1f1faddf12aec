package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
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
		Catalog: catalog.GetDefault(), Name: "test", WindowSize: 2, IgnoredColumns: []string{"Remarks", "Notes, internal"}, ReportProgress: func(Progress) {},
	}}
	r.Submit = func(_ topology.RegionID, call *client.Call) {
		description := call.Write.Player + " " + call.Write.IdempotencyKey
		for _, amount := range call.Write.GetMint().GetAmounts() {
			description += fmt.Sprintf(" %s=%d%s", amount.Asset, amount.Quantity, amount.Attributes)
		}
		r.requests = append(r.requests, description)
		call.WriteResponse.Outcome, call.WriteResponse.Timestamp = sunreachv1.Outcome_OUTCOME_OK, 1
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
	expected := []string{"europe:1 import:test:0 gold=100 sunblade=1+1,fire", "europe:1 import:test:1", "oceania:2 import:test:0 copper_ore=5", "europe:3 import:test:0"}
	for name, text := range map[string]string{
		"clean":            cleanFile,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"semicolons":       strings.Replace(strings.ReplaceAll(cleanFile, ",", ";"), "+1;", "+1,", 1),
		"CR line ends":     strings.ReplaceAll(cleanFile, "\n", "\r"),
		"separator line":   "\ufeffsep=,\r\n" + cleanFile,
		"vertical bars":    strings.Replace(strings.ReplaceAll(cleanFile, ",", "|"), "+1|", "+1,", 1),
		"ignored column":   strings.Replace(strings.ReplaceAll(cleanFile, "\n", ",a remark\n"), "a remark", "REMARKS", 1),
		"database export":  "player\tasset\tquantity\tattributes\neurope:1\tgold\t100.00\t\\N\neurope:1\tsunblade\t1.0\t+1,fire\noceania:2\tcopper_ore\t5.0000\tNULL\neurope:3\tgold\t0\t",
		"data frame index": ",player,asset,quantity,attributes\n0,europe:1,gold,100,\n1,europe:1,sunblade,1,\"+1,fire\"\n2,oceania:2,copper_ore,5,\n3,europe:3,gold,0,\n",
		"decimal commas":   "\"Notes, internal\";player;asset;quantity;attributes\nx;europe:1;gold;100,00;\n\"y\nz\";europe:1;sunblade;1,0;+1,fire\n;oceania:2;copper_ore;5;\n;europe:3;gold;0,00;\n",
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

const tabHeader = "player\tasset\tquantity\tattributes\n"

// The file has several chunks, and rows with an odd number of quotes.
func TestTabSeparatedFieldsNeedNoQuotes(t *testing.T) {
	fields := [][2]string{{`{"level":3}`, `{"level":3}`}, {`"{""level"":3}"`, `{"level":3}`}, {`5" blade`, `5" blade`}, {"\"a\\n\n\tb\"", "a\\n\n\tb"}, {`\N`, ""}}
	for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
		var text strings.Builder
		var expected []string
		for index := range 30_000 {
			field := fields[index%len(fields)]
			fmt.Fprintf(&text, "europe:%d\tsunblade\t1\t%s\n", index+1, field[0])
			expected = append(expected, fmt.Sprintf("europe:%d import:test:0 sunblade=1%s", index+1, field[1]), fmt.Sprintf("europe:%d import:test:1", index+1))
		}
		r := newRecorder()
		if _, err := r.importText(t, strings.ReplaceAll(tabHeader+text.String(), "\n", lineEnd)); err != nil || !slices.Equal(r.requests, expected) {
			t.Errorf("line end %q: error = %v, and the %d requests differ from the expected %d", lineEnd, err, len(r.requests), len(expected))
		}
	}
}

func TestInvalidFileSendsNothing(t *testing.T) {
	for text, expected := range map[string]string{
		"":                              "the file is empty",
		"player asset quantity\n":       `["player asset quantity"] has no column "player"`,
		"player,asset,quantity,attrs\n": `--ignore-column="attrs"`,
		"sep=,\n" + cleanFile + "europe:9,glod,1":                                                                                `line 7: asset "glod"`,
		cleanFile + "europe:9,gold,1.50":                                                                                         `line 6: quantity "1.50"`,
		tabHeader + "europe:1\tsunblade\t1\t\"Dawn\" blade\neurope:2\tsunblade\t1\t5\"\n":                                        "line 2: a field starts with a quote",
		tabHeader + "europe:1\tgold\t1\neurope:1\tsunblade\t1\t\"Dawn\neurope:2\tgold\t1\n":                                      "line 3: a field starts with a quote",
		tabHeader + "europe:1\tsunblade\t1\t" + `{"name":"\\u00e9"}`:                                                             "line 2: \\\\ may be a database's escape sequence",
		"player\tasset\tquantity\tremarks\neurope:1\tgold\t1\t\"gone\neurope:2\tgold\t1\t\neurope:3\tgold\t1\tat 27\"\n":         "line 2: a quoted field spans 3 lines",
		cleanFile + "europe:8,sunblade,1,\"Dawn\r\neurope:9,sunblade,1,5\"\r\n":                                                  "line 6: a quoted field spans 2 lines",
		"player,asset,quantity,remarks\neurope:1,gold,1,500,\n":                                                                  "line 2: the row has 5 fields, but the header has 4",
		cleanFile + "europe:9,sunblade,1,000,":                                                                                   "line 6: the row has 5 fields",
		"player;asset;quantity\neurope:1;gold;1,000":                                                                             `line 2: quantity "1,000"`,
		"remarks,player,asset,quantity,attributes\n\"Smith, J\",europe:1,sunblade,1,\"hi\nAl,\"\"europe:3\"\",sunblade,1,24\"\n": "line 2: a quoted field spans 2 lines",
		"player,asset,quantity,remarks\neurope:1,gold,300\neurope:2,gold,1,500\n":                                                "line 3: the quantity may have a thousands separator",
		"player,asset,quantity,remarks\neurope:1,gold,300\neurope:2,gold,1,500.00\n":                                             "line 3: the quantity may have",
		"player,asset,quantity,remarks\neurope:1,gold,300\neurope:2,gold,5,0000\n":                                               "line 3: the quantity may have",
		"player;asset;quantity\neurope:1;gold;5,0000":                                                                            `line 2: quantity "5,0000"`,
		"player,asset\n":                                                 `no column "quantity"`,
		"player,asset,quantity,asset\n":                                  `heading "asset" is repeated`,
		cleanFile + "mars:1,gold,1":                                      `line 6: player "mars:1" names unknown region`,
		cleanFile + "europe:9,glod,1":                                    `line 6: asset "glod"`,
		cleanFile + "europe:9,gold,-1":                                   `line 6: quantity "-1"`,
		cleanFile + "europe:9,gold,1.000":                                `line 6: quantity "1.000"`,
		cleanFile + "europe:9,gold,1,000":                                `cannot have attributes "000"`,
		cleanFile + "europe:9,gold,1,,x":                                 "field 5",
		cleanFile + "europe:1,gems,1":                                    `player "europe:1" are not adjacent`,
		cleanFile + "europe:9,sunblade,1,\xff":                           "must be UTF-8",
		cleanFile + strings.Repeat("europe:9,gold,900000000000000\n", 2): "exceeds its balance_limit",
	} {
		r := newRecorder()
		if _, err := r.importText(t, text); err == nil || !strings.Contains(err.Error(), expected) || len(r.requests) > 0 {
			t.Errorf("error = %v after %d requests, expected it to contain %q", err, len(r.requests), expected)
		}
	}
}

func TestAllProblemsAreReportedAtOnce(t *testing.T) {
	const rows = "mars:1,gold,1\neurope:4,glod,1\neurope:5,gold,x\neurope:6,glod,2\neurope:1,gems,1\neurope:7,gold,900000000000000\neurope:7,gold,900000000000000\n"
	_, err := newRecorder().importText(t, cleanFile+rows)
	lines := strings.Split(fmt.Sprint(err), "\n")
	expected := []string{"line 6: player", `line 7: asset "glod" is not in the catalog (and on 1 more lines)`, "line 8: quantity", "line 10: the rows of", "line 11: player"}
	if !slices.EqualFunc(lines, expected, strings.HasPrefix) {
		t.Errorf("the error has the lines %q, expected %q", lines, expected)
	}
	text := cleanFile
	for index := range 2 * maxProblemCount {
		text += fmt.Sprintf("europe:9,asset_%d,1\n", index)
	}
	if _, err := newRecorder().importText(t, text); !errors.Is(err, errTooManyProblems) || strings.Count(err.Error(), "\n") != maxProblemCount {
		t.Errorf("error = %v, expected %d problems", err, maxProblemCount)
	}
}

func TestAssetNameMatchesInAnyLetterCase(t *testing.T) {
	r := newRecorder()
	var err error
	if r.Catalog, err = catalog.Parse([]byte(`assets = [{ id = 1, name = "gold", kind = "currency" }, { id = 2, name = "IronOre", kind = "stackable" }]`)); err != nil {
		t.Fatal(err)
	}
	if _, err := r.importText(t, "player,asset,quantity\neurope:1,IronOre,1\neurope:1,ironore,2"); err != nil || !slices.Equal(r.requests, []string{"europe:1 import:test:0 IronOre=3"}) {
		t.Errorf("requests = %q, error = %v", r.requests, err)
	}
}

func TestResumeLineSkipsOnlyCommittedPlayers(t *testing.T) {
	r := newRecorder()
	r.failingPlayer = "oceania:2"
	progress, err := r.importText(t, cleanFile)
	if err == nil || progress != (Progress{PlayerCount: 3, PaidCount: 1, EmptyCount: 1, UnknownCount: 1, ResumeLine: 4}) {
		t.Fatalf("progress = %+v, error = %v", progress, err)
	}
	resumed := newRecorder()
	resumed.FromLine = progress.ResumeLine
	if progress, err := resumed.importText(t, cleanFile); err != nil || progress.PlayerCount != 3 || !slices.Equal(resumed.requests, r.requests[2:]) {
		t.Errorf("requests = %q, progress = %+v, error = %v", resumed.requests, progress, err)
	}
}

func TestLargeInventoryIsSplit(t *testing.T) {
	r := newRecorder()
	text := "player,asset,quantity\n" + strings.Repeat("europe:1,sunblade,1\n", 300) + "europe:1,phoenix_mount,1000\n"
	progress, err := r.importText(t, text)
	if err != nil || progress.PlayerCount != 1 || len(r.requests) != 4 || r.requests[2] != "europe:1 import:test:2 phoenix_mount=1000" ||
		strings.Count(strings.Join(r.requests, ""), "sunblade=1") != 300 {
		t.Errorf("%d requests, progress = %+v, error = %v", len(r.requests), progress, err)
	}
}

// newLargeFile spans several chunks. Its players have from 1 to 20,000 rows, some
// with quoted line ends, so that chunks end within a player and within quotes.
func newLargeFile() (text string, expectedRequests []string) {
	lines := []string{"player,asset,quantity,attributes\n"}
	for account := 1; account <= 12_000; account++ {
		goldRowCount := 1 + account%3
		if account%6000 == 0 {
			goldRowCount = 20_000
		}
		lines = append(lines, strings.Repeat(fmt.Sprintf("europe:%d,gold,1,\n", account), goldRowCount),
			fmt.Sprintf("europe:%d,sunblade,1,\"a\n\"\"b\"\"\neurope:1,gold,1\nc\"\n", account))
		expectedRequests = append(expectedRequests,
			fmt.Sprintf("europe:%d import:test:0 gold=%d sunblade=1a\n\"b\"\neurope:1,gold,1\nc", account, goldRowCount),
			fmt.Sprintf("europe:%d import:test:1", account))
	}
	return strings.Join(lines, ""), expectedRequests
}

func TestLargeFileIsImportedInOrderAndResumes(t *testing.T) {
	text, expected := newLargeFile()
	r := newRecorder()
	r.failingPlayer = "europe:9000"
	progress, err := r.importText(t, text)
	expectedLine := 1 + strings.Count(text[:strings.Index(text, "europe:9000,")], "\n")
	if err == nil || progress != (Progress{PlayerCount: 9001, PaidCount: 9000, UnknownCount: 1, ResumeLine: expectedLine}) ||
		!slices.Equal(r.requests[:2*8999+1], expected[:2*8999+1]) {
		t.Fatalf("progress = %+v, error = %v, expected 8999 players in file order and line %d", progress, err, expectedLine)
	}
	resumed := newRecorder()
	resumed.FromLine = progress.ResumeLine
	if progress, err := resumed.importText(t, text); err != nil || progress.PlayerCount != len(expected)/2 || !slices.Equal(resumed.requests, expected[2*8999:]) {
		t.Errorf("%d requests, progress = %+v, error = %v", len(resumed.requests), progress, err)
	}
}

func TestLargeFileReportsItsFirstError(t *testing.T) {
	text, _ := newLargeFile()
	offset := strings.Index(text, "europe:9000,")
	line := 1 + strings.Count(text[:offset], "\n")
	for _, testCase := range []struct{ inserted, expected string }{
		{"oceania:1,glod,1\n", `line %d: asset "glod"`},
		{"oceania:1,sunblade,1,5\" blade\n", `line %d, column 23: bare "`},
		{"oceania:1,sunblade,1,\"unclosed\n", "record on line %d;"},
		{"oceania:1,gold,1," + strings.Repeat(" ", chunkSizeBytes) + "\n", "line %d: the row exceeds the limit"},
		{strings.Repeat("oceania:1,gold,900000000000000\n", 2), `line %d: player "oceania:1": the total`},
	} {
		r, expected := newRecorder(), fmt.Sprintf(testCase.expected, line)
		_, err := r.importText(t, text[:offset]+testCase.inserted+text[offset:]+"mars:1,gold,1\n")
		if err == nil || !strings.Contains(err.Error(), expected) || len(r.requests) > 0 {
			t.Errorf("error = %v after %d requests, expected it to contain %q", err, len(r.requests), expected)
		}
	}
}

func TestReadErrorIsNotTheEndOfTheFile(t *testing.T) {
	text, _ := newLargeFile()
	source := io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrClosedPipe))
	if _, err := newRecorder().CheckFile(t.Context(), source); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error = %v, expected %v", err, io.ErrClosedPipe)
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

func TestListOfPlayersNeedsNoHeaderAndMayRepeatThem(t *testing.T) {
	for _, text := range []string{"player\neurope:1\noceania:2\neurope:1\n", "\ufeff\r\nEurope:1\r\noceania:2\r\neurope:1", "\"europe:1\",\noceania:2,\n"} {
		list, accounts := newRecorder().Importer, []uint64{}
		list.HasOnlyPlayers = true
		summary, err := list.CheckPlayers(t.Context(), strings.NewReader(text), false)
		err = errors.Join(err, list.ReadPlayers(strings.NewReader(text), func(player Player) error {
			accounts = append(accounts, player.ID.Account)
			return nil
		}))
		if err != nil || summary.PlayerCount != 2 || !slices.Equal(accounts, []uint64{1, 2}) {
			t.Errorf("%q: accounts=%v, player_count=%d and err=%v, expected accounts 1 and 2", text, accounts, summary.PlayerCount, err)
		}
	}
}
