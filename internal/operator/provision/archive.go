package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// lastArchiveSettingsName is the authority's second copy of the settings, which remains when the operator moves the first away for a new key.
const lastArchiveSettingsName = "archive.last.toml"

var errUnknownPreviousArchive = errors.New("no earlier archive.toml was found, and a node's directory has been moved. If this world has had an archive, " +
	"this location does not continue it, and its settings are not kept: put the earlier file into a node's directory here, and repeat this command with all flags")

// GetArchiveSettingsPath returns the path of the file that a restore from the archive needs.
func (d Directory) GetArchiveSettingsPath() string {
	return filepath.Join(d.getAuthorityPath(), archive.SettingsFileName)
}

// ChangeArchiveSettings writes the changed settings for the authority and every node. The encryption key is created once. An enabled
// archive must first accept an object and return it. It calls warn if it cannot retire an earlier location, which may be gone or unknown.
func (d Directory) ChangeArchiveSettings(ctx context.Context, change func(*archive.Settings) error, warn func(error)) error {
	var candidates []archive.Settings
	var opened *archive.Archive
	var hasMovedNode bool
	err := d.changeSharedFile(archive.SettingsFileName, func(world *topology.World) (forAuthority, forNodes savedFile, err error) {
		settings, err := archive.LoadSettings(d.GetArchiveSettingsPath())
		isMissing := errors.Is(err, fs.ErrNotExist)
		if isMissing {
			settings = archive.NewSettings(world.Epoch)
		} else if err != nil {
			return nil, nil, err
		} else if settings.Epoch != world.Epoch {
			return nil, nil, fmt.Errorf("%s has epoch=%d, but the world has epoch=%d; move the file away", d.GetArchiveSettingsPath(), settings.Epoch, world.Epoch)
		}
		candidates, hasMovedNode = d.findPreviousArchiveSettings(world, settings), d.hasMovedNode(world)
		if isMissing {
			// Only the key is new. It needs another location, which the operator must name.
			key := settings.EncryptionKey
			settings = candidates[0]
			settings.EncryptionKey, settings.Location = key, ""
		}
		if err := change(&settings); err != nil {
			return nil, nil, err
		}
		if opened, err = archive.Open(settings); err != nil || !settings.IsEnabled {
			return settings, settings, err
		}
		if err := opened.Initialize(ctx, world); err != nil {
			return nil, nil, err
		}
		now := hlc.FromTime(time.Now())
		for index, previous := range candidates {
			if err := opened.PutPredecessor(ctx, previous, now-hlc.Timestamp(index)); err != nil {
				return nil, nil, err
			}
		}
		// The key must not be lost once an object has it.
		return settings, settings, settings.Save(d.GetArchiveSettingsPath())
	})
	if err != nil {
		return err
	}
	// The copy comes first, because an unavailable location delays the retirement.
	saveErr := opened.GetSettings().Save(filepath.Join(d.getAuthorityPath(), lastArchiveSettingsName))
	for _, previous := range candidates {
		if previous.Location == "" && hasMovedNode {
			warn(errUnknownPreviousArchive)
		} else if err := opened.RetirePrevious(ctx, previous); err != nil {
			warn(fmt.Errorf("neither a node nor a restore with an earlier archive.toml can notice the change, so check `sunreach status` "+
				"after copying the file, and repeat this command once that location is available: %w", err))
		}
	}
	return saveErr
}

func (d Directory) hasMovedNode(world *topology.World) bool {
	return slices.ContainsFunc(world.ListPeers(), func(member topology.Node) bool {
		_, err := os.Stat(d.GetConfigPath(member.Name))
		return err != nil
	})
}

// findPreviousArchiveSettings returns ofAuthority, or a copy's settings if the operator has deleted that file or replaced its key.
// The nodes' copies take precedence, because earlier binaries update only those. For the same reason the authority's second copy
// may be stale, so it returns both if ofAuthority has another key and location.
func (d Directory) findPreviousArchiveSettings(world *topology.World, ofAuthority archive.Settings) []archive.Settings {
	hasNodeCopy := false
	for _, member := range world.ListPeers() {
		settings, err := archive.LoadSettings(filepath.Join(d.GetNodePath(member.Name), archive.SettingsFileName))
		if err != nil || settings.Epoch != world.Epoch {
			continue
		} else if hasNodeCopy = true; settings.EncryptionKey != ofAuthority.EncryptionKey {
			return []archive.Settings{settings}
		}
	}
	last, err := archive.LoadSettings(filepath.Join(d.getAuthorityPath(), lastArchiveSettingsName))
	if err != nil || hasNodeCopy || last.Epoch != world.Epoch || last.EncryptionKey == ofAuthority.EncryptionKey {
		return []archive.Settings{ofAuthority}
	} else if ofAuthority.Location == "" || ofAuthority.Config == last.Config {
		return []archive.Settings{last}
	}
	return []archive.Settings{ofAuthority, last}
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
