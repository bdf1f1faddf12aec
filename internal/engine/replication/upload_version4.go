package replication

import "github.com/sulvane/sunreach/internal/base/format"

// acceptsBacklog reports whether every node of a world with version takes a catchup.Backlog. An earlier binary would not delete its entries.
func acceptsBacklog(version format.Version) bool { return version >= format.Version5 }
