package holdings

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

func TestRestrictionLookupVisitsOnlyChangesOfItsSubject(t *testing.T) {
	history, subject := new(RestrictionHistory), restrictionSubject{asset: 7, isAsset: true}
	for _, appliedAt := range []hlc.Timestamp{10, 20, 30} {
		for asset := range catalog.AssetID(1000) {
			history.addChange(restrictionChange{appliedAt, appliedAt, restrictionSubject{asset: asset, isAsset: true}, appliedAt != 20})
		}
	}
	requireVisited := func(step string, start hlc.Timestamp, expected ...restrictionChange) {
		t.Helper()
		if visited := history.listSubjectChanges(subject, start); !slices.Equal(visited, expected) {
			t.Fatalf("after %s: visited %d changes, starting with %v, expected %v", step, len(visited), visited[:min(3, len(visited))], expected)
		}
	}
	second, third, clamped := restrictionChange{20, 20, subject, false}, restrictionChange{30, 30, subject, true}, restrictionChange{25, 25, subject, true}
	requireVisited("addChange", 20, second, third)
	history.Prune(20)
	requireVisited("Prune", 0, second, third)
	history.ClampTimes(25)
	requireVisited("ClampTimes", 0, second, clamped)

	stored := history
	history, stored.isStored = new(RestrictionHistory), true
	stored.VisitRecords(func(key, value []byte) {
		decoder := wire.NewDecoder(value)
		history.LoadRecord(key, &decoder)
	})
	requireVisited("LoadRecord", 0, second, clamped)
}
