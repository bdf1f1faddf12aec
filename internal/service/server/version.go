package server

import "github.com/sulvane/sunreach/internal/base/format"

// acceptsLowerBoundDates reports whether shards of version decide a buy_drop of a node that is unsure of the time.
func acceptsLowerBoundDates(version format.Version) bool { return version >= format.Version5 }
