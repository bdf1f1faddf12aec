package economy

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// IterateRequests yields the requests, such as buys and bids, that other shards have sent for an applied entry to decide.
// Each is valid only until the next.
func IterateRequests(entry []byte) iter.Seq[*message.Request] {
	return func(yield func(*message.Request) bool) {
		var part entryPart
		var incoming message.Incoming
		for decoder := wire.NewDecoder(entry[entryHeaderSizeBytes:]); decoder.Len() > 0 && decoder.Err() == nil; {
			if part.decode(&decoder); part.tag != partMessages || part.batch.Lane != outbox.LaneMarket {
				continue
			}
			for encoded := range part.batch.Messages() {
				if incoming.Decode(part.batch.Source, encoded) == nil && incoming.Kind == message.KindRequest && !yield(&incoming.Request) {
					return
				}
			}
		}
	}
}
