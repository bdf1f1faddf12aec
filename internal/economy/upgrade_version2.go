package economy

import "github.com/sulvane/sunreach/internal/base/format"

// hasUncountedRecords reports whether the shard has run a version before format.Version3, whose counts may omit records.
func (s *State) hasUncountedRecords() bool {
	return s.context.Version < format.Version3 || s.precedingVersion != 0
}

// prunesByEarlierRules reports whether the shard may delete more history than HistoryLayout.CompareCheckpoints declares.
func (s *State) prunesByEarlierRules() bool { return s.context.Version < format.Version3 }

// hasKeysAsSpelled reports whether the shard went from format.Version1, which recorded each key as it was spelled, to format.Version3 or later.
func (s *State) hasKeysAsSpelled() bool { return s.precedingVersion == format.Version1 }
