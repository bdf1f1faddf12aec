package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A node may miss a change of the settings, because the operator copies their file. So the change leaves
// a marker at the previous location, where that node finds it.

var (
	errLocationRetired  = errors.New("the archive has moved to another location; copy the current archive.toml to this node")
	errRetentionRetired = errors.New("the archive's retention has changed, so nothing is pruned; copy the current archive.toml to this node")
)

// getLocationID identifies the location and the key.
func (s Settings) getLocationID() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", strings.TrimRight(s.Location, "/"), strings.TrimRight(s.Endpoint, "/"), s.EncryptionKey))
	return fmt.Sprintf("%x", hash[:8])
}

func (s Settings) getLocationMarker() string  { return "location-" + s.getLocationID() }
func (s Settings) getRetentionMarker() string { return fmt.Sprint("retention-", s.RetentionSeconds) }

// Retire tells the nodes that still have the archive's settings what current has changed.
func (a *Archive) Retire(ctx context.Context, current Settings) (err error) {
	for _, getMarker := range [...]func(Settings) string{Settings.getLocationMarker, Settings.getRetentionMarker} {
		if marker := getMarker(a.settings); marker != getMarker(current) && err == nil {
			err = a.putObject(ctx, a.getWorldPath(retiredDirectory, marker), nil)
		}
	}
	return err
}

// deleteMarkers undoes Retire for the archive's settings.
func (a *Archive) deleteMarkers(ctx context.Context) error {
	return a.store.Delete(ctx, []string{a.getWorldPath(retiredDirectory, a.settings.getLocationMarker()), a.getWorldPath(retiredDirectory, a.settings.getRetentionMarker())})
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
