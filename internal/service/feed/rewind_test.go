package feed

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A second source has delivered a shard's last entries before a pause. The first one delivers them with those after it.
func TestOverlapAcrossAPauseIsAcceptedOnlyIfItsChangesAreEqual(t *testing.T) {
	t.Parallel()
	pausedAt := hlc.FromTime(time.Unix(1000, 0))
	base, head, end := Position{Index: 5, Timestamp: pausedAt - 1}, Position{Index: 7, Timestamp: pausedAt + 1}, Position{Index: 9, Timestamp: pausedAt.Add(time.Minute)}
	encodeRecord := func(index uint64, timestamp hlc.Timestamp) []byte {
		return wire.AppendBytes(Position{Index: index, Timestamp: timestamp}.append(nil), []byte("change"))
	}
	shared, replacement, next := encodeRecord(6, pausedAt), encodeRecord(7, end.Timestamp-2), encodeRecord(8, end.Timestamp-1)
	for name, test := range map[string]struct {
		previousIndex   uint64
		stored, overlap []byte
		expectedError   error
	}{
		"no changes":               {previousIndex: 5},
		"equal changes":            {previousIndex: 5, stored: shared, overlap: shared},
		"a lost change":            {previousIndex: 5, stored: shared, expectedError: ErrGap},
		"an added change":          {previousIndex: 5, overlap: replacement, expectedError: ErrGap},
		"a replaced change":        {previousIndex: 5, stored: shared, overlap: replacement, expectedError: ErrGap},
		"an overlap of a snapshot": {previousIndex: 4, expectedError: ErrGap},
	} {
		for _, added := range [][]byte{nil, next} {
			var log changeLog
			log.installSnapshot(base, nil)
			if err := log.appendRecords(Update{PreviousIndex: base.Index, Position: head, Data: test.stored}); err != nil {
				t.Fatal(err)
			}
			data := append(bytes.Clone(test.overlap), added...)
			expectedHead, expectedData := end, data
			if test.expectedError != nil {
				expectedHead, expectedData = head, test.stored
			}
			err := log.appendRecords(Update{PreviousIndex: test.previousIndex, Position: end, Data: data})
			if !errors.Is(err, test.expectedError) || log.head != expectedHead || !bytes.Equal(log.data, expectedData) {
				t.Errorf("%s: error=%v, head=%v and data=%x; expected %v, %v and %x", name, err, log.head, log.data, test.expectedError, expectedHead, expectedData)
			}
		}
	}
}
