package history

import (
	"errors"
	"slices"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func (w *testWorld) buildWorldWithAddedRegion() *topology.World {
	return &topology.World{Epoch: w.world.Epoch, Regions: append(slices.Clip(w.world.Regions), topology.Region{Name: "asia", ShardCount: 1, IsAdded: true})}
}

func TestExportThatOpenedWithAnOutdatedLayoutHasNoLastBatch(t *testing.T) {
	for _, follows := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newTestWorld(t)
			export, err := newExportStream(w.service.reader, &sunreachv1.ExportLedgerRequest{Follow: follows})
			if err != nil {
				t.Fatal(err)
			}
			w.laterWorld.Store(w.buildWorldWithAddedRegion())
			err = export.run(t.Context(), func(batch *sunreachv1.LedgerBatch) error {
				if batch.GetIsLast() {
					t.Error("a batch has is_last, although the export lacks a region")
				}
				return nil
			})
			checkErrorCode(t, err, command.CodeUnavailable, "a region has been added")
		})
	}
}

// The server refuses a failure with that cause unless it has confirmed its layout.
func TestCursorWithAnUnknownShardFailsWithUnknownRegion(t *testing.T) {
	w := newTestWorld(t)
	text := formatCursor(cursor{positions: shardPositions{topology.NewShardID(2, 0): 1}}, w.buildWorldWithAddedRegion())
	_, err := parseCursor("cursor", text, w.world)
	if failure, isFailure := errors.AsType[*protocol.Error](err); !isFailure || !failure.HasCause(topology.ErrUnknownRegion) {
		t.Errorf("err=%v, expected the cause %v", err, topology.ErrUnknownRegion)
	}
}
