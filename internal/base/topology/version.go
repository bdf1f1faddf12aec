package topology

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
)

// checkAddedRegionVersion keeps an added region from the binaries that cannot log it.
func (w *World) checkAddedRegionVersion() error {
	if last := w.Regions[len(w.Regions)-1]; last.IsAdded && w.GetClusterVersion() < format.Version4 {
		return fmt.Errorf("adding region %q needs cluster version %d, but the world has %d; run `sunreach upgrade finalize`", last.Name, format.Version4, w.GetClusterVersion())
	}
	return nil
}

// recordPredecessor does nothing while a binary may run that refuses the field.
func (w *World) recordPredecessor(successor *Node, predecessorName string) {
	if w.GetClusterVersion() >= format.Version5 {
		successor.PredecessorName = predecessorName
	}
}
