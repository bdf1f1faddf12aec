package derived

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
)

// hasDropReaders reports whether every node of world serves methodReadDrop. In format.Version3 a read also depends on the time of its own node.
func hasDropReaders(world *topology.World) bool { return world.GetClusterVersion() >= format.Version4 }

// streamsSearches reports whether every node of world serves searchStreamMethods.
func streamsSearches(world *topology.World) bool {
	return world != nil && world.GetClusterVersion() >= format.Version5
}

// relaysWatches reports whether every node of world serves methodObserveListing.
func relaysWatches(world *topology.World) bool {
	return world != nil && world.GetClusterVersion() >= format.Version5
}

// checkVersion returns the refusal of a query with a field that a peer's binary might ignore, or nil.
func (s *Service) checkVersion(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	if minVersion, world := apiversion.GetMinReadVersion(request), s.role.Load().world; world != nil && minVersion > max(world.GetClusterVersion(), format.OldestServing) {
		return &sunreachv1.ReadResponse{Error: apiversion.BuildRefusal(minVersion).GetError()}
	}
	return nil
}

// appendCatalogRevision appends that of state to a payload of the feed, once every node accepts it.
func appendCatalogRevision(payload []byte, state *economy.State) []byte {
	if state.GetVersion() < format.Version4 {
		return payload
	}
	return search.AppendCatalogRevision(payload, state.GetCatalog().GetRevision())
}
