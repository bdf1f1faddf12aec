package queries

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/drop"
)

// maxTimestampAge bounds the age of the latest timestamp from a connected cell.
const maxTimestampAge = time.Second

// checkOwnAnnouncement is checkVisibility while each shard announces a drop by its own time.
// It refuses a read of a drop or its auction while the shard cannot tell whether players know of it. Otherwise it returns nil.
func (r *Reader) checkOwnAnnouncement(id uint64) *sunreachv1.ReadResponse {
	if r.Drops.IsVisibilityUnknown(id) || r.MaxTimeLag > 0 && r.Drops.MayNameDueDrop(id, r.CellTime.Add(r.MaxTimeLag)) {
		return r.buildCatchUpError(id)
	}
	return r.checkUnappliedChange(id, func(deadline hlc.Timestamp) bool { return r.Drops.IsAnnouncementUnapplied(id, deadline) })
}

// isDueInFasterCell reports whether a cell whose clocks are ahead may have announced or opened source, although this shard has not.
func (r *Reader) isDueInFasterCell(source *drop.Drop) bool {
	deadline := r.CellTime.Add(r.TimestampLead + maxTimestampAge)
	return r.Superseded.AnnouncesOnEveryShard && r.TimestampLead > maxAnnouncementLead && (r.Drops.IsAnnouncementUnapplied(source.ID, deadline) || r.isOpeningUnapplied(source, deadline))
}
