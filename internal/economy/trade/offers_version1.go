package trade

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// lacksOfferView reports whether the party's shard sent request under format.Version1, which made no view, and can now be told of the offer.
func (s *Set) lacksOfferView(request *message.Request) bool {
	return request.Version == format.Version1 && s.Version >= format.Version3
}
