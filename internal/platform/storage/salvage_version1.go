package storage

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
)

// checkLostRangeSupport returns ErrCorrupt for a directory that the first release could still open: it would ignore LostRangesKey.
func checkLostRangeSupport(version format.Version) error {
	if version < format.Version2 {
		return fmt.Errorf("%w: cluster_version=%d cannot record a lost range", ErrCorrupt, version)
	}
	return nil
}
