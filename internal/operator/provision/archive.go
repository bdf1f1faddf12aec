package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// GetArchiveSettingsPath returns the path of the file that a restore from the archive needs.
func (d Directory) GetArchiveSettingsPath() string {
	return filepath.Join(d.getAuthorityPath(), archive.SettingsFileName)
}

// ChangeArchiveSettings writes the changed settings for the authority and every node. The encryption key is created once. An enabled
// archive must first accept an object and return it. It calls warn if it cannot retire an earlier location, which may be gone.
func (d Directory) ChangeArchiveSettings(ctx context.Context, change func(*archive.Settings) error, warn func(error)) error {
	var previous archive.Settings
	var opened *archive.Archive
	err := d.changeSharedFile(archive.SettingsFileName, func(world *topology.World) (forAuthority, forNodes savedFile, err error) {
		settings, err := archive.LoadSettings(d.GetArchiveSettingsPath())
		if errors.Is(err, fs.ErrNotExist) {
			settings = archive.NewSettings(world.Epoch)
		} else if err != nil {
			return nil, nil, err
		} else if settings.Epoch != world.Epoch {
			return nil, nil, fmt.Errorf("%s has epoch=%d, but the world has epoch=%d; move the file away", d.GetArchiveSettingsPath(), settings.Epoch, world.Epoch)
		}
		previous = d.findPreviousArchiveSettings(world, settings)
		if err := change(&settings); err != nil {
			return nil, nil, err
		}
		if opened, err = archive.Open(settings); err != nil || !settings.IsEnabled {
			return settings, settings, err
		}
		if err := opened.Initialize(ctx, world); err != nil {
			return nil, nil, err
		}
		if err := opened.PutPredecessor(ctx, previous, hlc.FromTime(time.Now())); err != nil {
			return nil, nil, err
		}
		// The key must not be lost once an object has it.
		return settings, settings, settings.Save(d.GetArchiveSettingsPath())
	})
	if err != nil {
		return err
	}
	if err := opened.RetirePrevious(ctx, previous); err != nil {
		warn(err)
	}
	return nil
}

// findPreviousArchiveSettings returns ofAuthority, or the nodes' settings if the operator has deleted that file or replaced its key.
func (d Directory) findPreviousArchiveSettings(world *topology.World, ofAuthority archive.Settings) archive.Settings {
	for _, member := range world.ListPeers() {
		settings, err := archive.LoadSettings(filepath.Join(d.GetNodePath(member.Name), archive.SettingsFileName))
		if err == nil && settings.Epoch == world.Epoch && settings.EncryptionKey != ofAuthority.EncryptionKey {
			return settings
		}
	}
	return ofAuthority
}

// copyArchiveSettings gives a new node the world's settings, if it has any.
func (d Directory) copyArchiveSettings(config node.Config) error {
	settings, err := archive.LoadSettings(d.GetArchiveSettingsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return settings.Save(config.GetArchiveSettingsPath())
}
