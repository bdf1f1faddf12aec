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

func TestChecksumDoesNotDependOnBatchBoundaries(t *testing.T) {
	// A staged message of version 1 can join its lane after messages of version 2.
	source := New(0)
	for index, version := range []format.Version{format.Version1, format.Version1, format.Version2, format.Version1, format.Version2, format.Version1} {
		source.Append(1, LaneMarket, append(AppendMessageVersion(nil, version), make([]byte, 50*index)...))
	}
	batch := source.Read(1, LaneMarket, 1, 1<<20)
	expected := Position{}.Extend(batch)
	for headCount := range batch.Count + 1 {
		head, tail := batch.Split(headCount)
		middle := Position{}.Extend(head)
		if hasVersion2 := headCount > 2; (middle.Checksum != 0) != hasVersion2 {
			t.Errorf("checksum=%#x after %d messages, expected zero only before the first of version 2", middle.Checksum, headCount)
		}
		if end := middle.Extend(tail); end != expected {
			t.Errorf("end=%+v with a boundary after %d messages, expected %+v", end, headCount, expected)
		}
	}
}

func TestReceiptOfStagingLaneIsMalformed(t *testing.T) {
	for lane := range LaneCount {
		written := ChannelPosition{Peer: 300, Lane: lane, Applied: Position{4, 5}, Acknowledged: 6}
		decoder := wire.NewDecoder(written.Append(nil))
		if read := ReadChannelPosition(&decoder); read != written || (decoder.Err() != nil) != lane.IsStaging() {
			t.Errorf("%+v became %+v with error %v", written, read, decoder.Err())
		}
	}
}
