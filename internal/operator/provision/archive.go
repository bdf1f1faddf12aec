package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// GetArchiveSettingsPath returns the path of the file that a restore from the archive needs.
func (d Directory) GetArchiveSettingsPath() string {
	return filepath.Join(d.getAuthorityPath(), archive.SettingsFileName)
}

// ChangeArchiveSettings writes the changed settings for the authority and every node. The
// encryption key is created once. An enabled archive must first accept an object and return it.
func (d Directory) ChangeArchiveSettings(ctx context.Context, change func(*archive.Settings) error) error {
	return d.changeSharedFile(archive.SettingsFileName, func(world *topology.World) (forAuthority, forNodes savedFile, err error) {
		settings, err := archive.LoadSettings(d.GetArchiveSettingsPath())
		if errors.Is(err, fs.ErrNotExist) {
			settings = archive.NewSettings(world.Epoch)
		} else if err != nil {
			return nil, nil, err
		} else if settings.Epoch != world.Epoch {
			return nil, nil, fmt.Errorf("%s has epoch=%d, but the world has epoch=%d; move the file away", d.GetArchiveSettingsPath(), settings.Epoch, world.Epoch)
		}
		if err := change(&settings); err != nil {
			return nil, nil, err
		}
		opened, err := archive.Open(settings)
		if err == nil && settings.IsEnabled {
			if err = opened.Initialize(ctx, world); err == nil {
				// The key must not be lost once an object has it.
				err = settings.Save(d.GetArchiveSettingsPath())
			}
		}
		return settings, settings, err
	})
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
