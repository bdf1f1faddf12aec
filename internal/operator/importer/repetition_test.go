package importer

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// keyedWorld executes each key once, and answers key_conflict for another payload.
type keyedWorld struct {
	*recorder
	writes      map[string]*sunreachv1.WriteRequest
	mintedCount int64
}

func newKeyedWorld() *keyedWorld {
	w := &keyedWorld{recorder: newRecorder(), writes: map[string]*sunreachv1.WriteRequest{}}
	w.WindowSize = 8
	w.Submit = func(_ topology.RegionID, call *client.Call) {
		defer call.Done(call)
		call.WriteResponse.Reset()
		key, errorCode := call.Write.Player+" "+call.Write.IdempotencyKey, ""
		switch recorded := w.writes[key]; {
		case recorded != nil && !proto.Equal(extractPayload(recorded), extractPayload(call.Write)):
			errorCode = "key_conflict"
		case recorded == nil && call.Write.Player == w.failingPlayer:
			errorCode = "player_frozen"
		case recorded == nil:
			w.writes[key], call.WriteResponse.Timestamp = call.Write, 1
			for _, amount := range call.Write.GetMint().GetAmounts() {
				w.mintedCount += amount.Quantity
			}
		}
		if call.WriteResponse.Outcome = sunreachv1.Outcome_OUTCOME_OK; errorCode != "" {
			call.WriteResponse.Outcome, call.WriteResponse.Error = sunreachv1.Outcome_OUTCOME_ERROR, &sunreachv1.Error{Code: errorCode}
		}
	}
	return w
}

// extractPayload returns what key_conflict compares.
func extractPayload(request *sunreachv1.WriteRequest) *sunreachv1.WriteRequest {
	payload := proto.CloneOf(request)
	if mint := payload.GetMint(); mint != nil {
		mint.RunId = 0
	}
	return payload
}

func formatRows(format string, first, last int) (rows string) {
	for number := first; number <= last; number++ {
		rows += fmt.Sprintf(format+"\n", number)
	}
	return rows
}

const fileHeader = "player,asset,quantity,attributes\n"

func TestChangedRowsConflictAndMintNothing(t *testing.T) {
	const item = "europe:1,sunblade,1,id=%03d"
	for name, files := range map[string][2]string{
		"rows shift into a new mint": {formatRows(item, 51, 300), formatRows(item, 1, 300)},
		"rows follow a full mint":    {formatRows(item, 1, 256), formatRows(item, 1, 300)},
		"a row needs its own mint":   {formatRows(item, 1, 1), formatRows(item, 1, 1) + "europe:1,phoenix_mount,1000,\n"},
		"the last mint is removed":   {formatRows(item, 1, 300), formatRows(item, 1, 256)},
	} {
		world := newKeyedWorld()
		for _, expectedPaidCount := range []int{1, 0} {
			if progress, err := world.importText(t, fileHeader+files[0]); err != nil || progress.PaidCount != expectedPaidCount {
				t.Fatalf("%s: progress = %+v, error = %v, expected PaidCount=%d", name, progress, err, expectedPaidCount)
			}
		}
		expectedCount := world.mintedCount
		if _, err := world.importText(t, fileHeader+files[1]); err == nil || !strings.Contains(err.Error(), "key_conflict") || world.mintedCount != expectedCount {
			t.Errorf("%s: %d items, error = %v, expected %d and key_conflict", name, world.mintedCount, err, expectedCount)
		}
	}
}

func TestRowsAppendedToImportOfEarlierReleaseConflict(t *testing.T) {
	const item = "europe:1,sunblade,1,id=%03d"
	world := newKeyedWorld()
	if _, err := world.importText(t, fileHeader+formatRows(item, 1, 256)); err != nil {
		t.Fatal(err)
	}
	delete(world.writes, "europe:1 import:"+world.Name+":1") // An earlier release did not send the closing request.
	var failure error
	if _, err := world.importText(t, fileHeader+formatRows(item, 1, 300)); err == nil {
		failure = fmt.Errorf("%d items are minted, expected 256 and key_conflict", world.mintedCount)
	}
	expectedfailure.Require(t, "restore-2", failure)
	if _, err := world.importText(t, fileHeader+formatRows(item, 1, 300)); err != nil || world.mintedCount != 300 {
		t.Errorf("after a repetition: %d items, error = %v, expected one for each of 300 rows", world.mintedCount, err)
	}
}

func TestStoppedImportCountsOutstandingPlayers(t *testing.T) {
	text := fileHeader + formatRows("europe:%d,gold,1,", 1, 100)
	world := newKeyedWorld()
	world.failingPlayer = "europe:1"
	progress, err := world.importText(t, text)
	if err == nil || world.mintedCount != 7 || progress.PaidCount != 7 || progress.PlayerCount != 8 || progress.ResumeLine != 2 {
		t.Errorf("after a failure: %d players are paid, progress = %+v, error = %v", world.mintedCount, progress, err)
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	world = newKeyedWorld()
	submit := world.Submit
	world.Submit = func(region topology.RegionID, call *client.Call) {
		if submit(region, call); world.mintedCount == 20 {
			cancel()
		}
	}
	if progress, err := world.ImportFile(ctx, strings.NewReader(text)); err == nil || world.mintedCount != 20 || progress.PaidCount != 20 {
		t.Errorf("after an interruption: %d players are paid, progress = %+v, error = %v", world.mintedCount, progress, err)
	}
}

func TestOverlappingRunsReportEachPaymentOnce(t *testing.T) {
	text := fileHeader + formatRows("europe:%d,gold,1,", 1, 10)
	world := newKeyedWorld()
	// Both runs have read their StartTimestamps before the first mint. The second one gets the recorded responses.
	submit, paidCount := world.Submit, 0
	world.Submit = func(region topology.RegionID, call *client.Call) {
		executed := client.Call{Write: call.Write, Done: func(*client.Call) {}}
		submit(region, &executed)
		call.WriteResponse.Outcome, call.WriteResponse.Timestamp = executed.WriteResponse.Outcome, 1
		call.WriteResponse.RunId = world.writes[call.Write.Player+" "+call.Write.IdempotencyKey].GetMint().GetRunId()
		call.Done(call)
	}
	for range 2 {
		progress, err := world.importText(t, text)
		if err != nil || world.mintedCount != 10 {
			t.Fatalf("minted_count=%d and error=%v, expected 10 and no error", world.mintedCount, err)
		}
		paidCount += progress.PaidCount
	}
	if paidCount != 10 {
		t.Errorf("the runs report paid_count=%d together, expected 10", paidCount)
	}
}
