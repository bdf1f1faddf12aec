package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// A node may miss a change of the settings, because the operator copies their file. So the change leaves
// a marker at the previous location, where that node finds it. So does a restore with an outdated copy of the file.

var (
	errLocationRetired  = errors.New("the archive has moved to another location; copy the current archive.toml to this node, or repeat `sunreach archive enable` if it has that")
	errRetentionRetired = errors.New("the archive's retention has changed, so nothing is pruned; copy the current archive.toml to this node")
)

// getLocationID identifies the location and the key.
func (s Settings) getLocationID() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", strings.TrimRight(s.Location, "/"), strings.TrimRight(s.Endpoint, "/"), s.EncryptionKey))
	return fmt.Sprintf("%x", hash[:8])
}

// HasLocationOf ignores the encryption keys.
func (s Settings) HasLocationOf(other Settings) bool {
	other.EncryptionKey = s.EncryptionKey
	return s.getLocationID() == other.getLocationID()
}

func (s Settings) getLocationMarker() string  { return "location-" + s.getLocationID() }
func (s Settings) getDisabledMarker() string  { return "disabled-" + s.getLocationID() }
func (s Settings) getRetentionMarker() string { return fmt.Sprint("retention-", s.RetentionSeconds) }

// Retire tells the readers of the archive's settings what current has changed.
func (a *Archive) Retire(ctx context.Context, current Settings) (err error) {
	ctx, cancel := context.WithTimeout(ctx, predecessorTimeout)
	defer cancel()
	if marker := a.settings.getLocationMarker(); marker != current.getLocationMarker() {
		err = a.putObject(ctx, a.getWorldPath(retiredDirectory, marker), nil)
	} else if !current.IsEnabled {
		// The nodes ignore this marker: no other location needs their backlog, and an earlier binary's `enable` does not delete it.
		err = a.putObject(ctx, a.getWorldPath(retiredDirectory, a.settings.getDisabledMarker()), nil)
	}
	if marker := a.settings.getRetentionMarker(); marker != current.getRetentionMarker() && err == nil {
		err = a.putObject(ctx, a.getWorldPath(retiredDirectory, marker), nil)
	}
	return err
}

// RetirePrevious applies Retire to previous, which may be empty, and to the predecessors, for which an earlier attempt may have failed.
func (a *Archive) RetirePrevious(ctx context.Context, previous Settings) error {
	if previous.Location == "" {
		return nil
	} else if previous.HasLocationOf(a.settings) {
		previous.Config = a.settings.Config // The previous access key may be revoked.
	}
	retired, err := Open(previous)
	if err == nil {
		err = retired.Retire(ctx, a.settings)
	}
	if err == nil && previous.RetentionSeconds < a.settings.RetentionSeconds {
		err = retired.RecordObsoletePredecessors(ctx)
	}
	if err != nil {
		return err
	}
	predecessors, err := a.openPredecessors(ctx, predecessorTimeout)
	for _, earlier := range predecessors {
		if earlier.err == nil {
			earlier.err = earlier.archive.Retire(ctx, a.settings)
		}
		if !earlier.isObsolete {
			err = errors.Join(err, earlier.err)
		}
	}
	return err
}

var (
	// ErrNotLatest means that the world may have run after the end of what a restore has read.
	ErrNotLatest = errors.New("the archive may lack the world's latest writes")
	// ErrDisabled is the ErrNotLatest of a location that no other has replaced.
	ErrDisabled = fmt.Errorf("%w: it was disabled; if an earlier release has enabled it since, repeat `sunreach archive enable`", ErrNotLatest)
)

// CheckLatest returns an ErrNotLatest if the uploads to the location have been ended, or if end, the last time
// that is restorable, precedes the replacement of a predecessor that is not obsolete, and that OpenForRestore could not read.
func (a *Archive) CheckLatest(ctx context.Context, end hlc.Timestamp) error {
	for _, previous := range a.predecessors {
		if previous.err != nil && !previous.isObsolete && end < previous.replacedAt {
			return fmt.Errorf("%w: %w; make it readable or, if it is gone for good, delete the object %s", ErrNotLatest, previous.err, previous.recordName)
		}
	}
	movedErr := fmt.Errorf("%w: it has moved, and location=%q is retired; use the current archive.toml, or repeat `sunreach archive enable` if this is it", ErrNotLatest, a.settings.Location)
	if err := a.checkMarker(ctx, a.settings.getLocationMarker(), movedErr); err != nil {
		return err
	}
	return a.checkMarker(ctx, a.settings.getDisabledMarker(), ErrDisabled)
}

// deleteMarkers undoes Retire for the archive's settings.
func (a *Archive) deleteMarkers(ctx context.Context) error {
	return a.store.Delete(ctx, []string{
		a.getWorldPath(retiredDirectory, a.settings.getLocationMarker()), a.getWorldPath(retiredDirectory, a.settings.getDisabledMarker()),
		a.getWorldPath(retiredDirectory, a.settings.getRetentionMarker()),
	})
}

func (a *Archive) hasMarker(ctx context.Context, marker string) (bool, error) {
	markers, err := a.store.List(ctx, a.getWorldPath(retiredDirectory), "")
	return slices.Contains(markers, marker), err
}

// checkMarker returns retiredErr if the archive has marker.
func (a *Archive) checkMarker(ctx context.Context, marker string, retiredErr error) error {
	isRetired, err := a.hasMarker(ctx, marker)
	if isRetired {
		return retiredErr
	}
	return err
}

// updateRetirement sets retiredAt. The upload to a retired location continues, because no node may
// have the new settings yet. But it counts neither for the lag nor for what the replicas keep.
func (u *logUploader) updateRetirement(ctx context.Context) (isRetired bool, err error) {
	if isRetired, err = u.archive.hasMarker(ctx, u.archive.settings.getLocationMarker()); err != nil {
		return false, err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !isRetired {
		u.retiredAt = 0
	} else if u.retiredAt == 0 {
		u.retiredAt = cmp.Or(u.restorableAt, u.backlogAt, u.startedAt)
	}
	return isRetired, nil
}
