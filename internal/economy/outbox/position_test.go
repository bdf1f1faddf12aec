package outbox

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/wire"
)

func TestChecksumCoversEveryMessageAndTheirOrder(t *testing.T) {
	channels := map[Position]string{}
	for _, contents := range []string{"abcdef", "xbcdef", "ybcdef", "bacdef", "abcdex"} {
		source := New(0)
		for _, content := range []byte(contents) {
			source.Append(1, LaneMarket, append(AppendMessageVersion(nil, format.Version2), content))
		}
		end := source.Seek(1, LaneMarket, Position{}, 6)
		if other, isDuplicate := channels[end]; isDuplicate {
			t.Errorf("channels %q and %q both end at %+v", other, contents, end)
		}
		channels[end] = contents
		if source.Acknowledge(1, LaneMarket, 4); source.Seek(1, LaneMarket, Position{}, 6) != end {
			t.Errorf("an acknowledgement changed the end of channel %q", contents)
		}
	}
}

func TestReceiptOfStagingLaneIsMalformed(t *testing.T) {
	for lane := range LaneCount {
		written := Receipt{Peer: 300, Lane: lane, Applied: Position{4, 5}, Acknowledged: 6}
		decoder := wire.NewDecoder(written.Append(nil))
		if read := ReadReceipt(&decoder); read != written || (decoder.Err() != nil) != lane.IsStaging() {
			t.Errorf("%+v became %+v with error %v", written, read, decoder.Err())
		}
	}
}
