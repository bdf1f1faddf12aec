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

const unknownLocationAdvice = "this location does not continue it, and its settings are not kept: put the earlier file into a node's directory here, and repeat this command with all flags"

var errUnknownPreviousArchive = errors.New("no earlier archive.toml was found, and a node's directory has been moved. If this world has had an archive, " + unknownLocationAdvice)

// GetArchiveSettingsPath returns the path of the file that a restore from the archive needs.
func (d Directory) GetArchiveSettingsPath() string {
	return filepath.Join(d.getAuthorityPath(), archive.SettingsFileName)
}

// ChangeArchiveSettings writes the changed settings for the authority and every node. The encryption key is created once. An enabled
// archive must first accept an object and return it. It calls warn if it cannot retire an earlier location, which may be gone or unknown.
func (d Directory) ChangeArchiveSettings(ctx context.Context, change func(*archive.Settings) error, warn func(error)) error {
	var candidates []archive.Settings
	var opened *archive.Archive
	// mayLackLocation means that no file is left which every release updates.
	var mayLackLocation bool
	var shards []topology.ShardID
	startedAt := hlc.FromTime(time.Now())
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
		shards = world.Regions.ListShards()
		copies, isSecondCopy := d.listArchiveSettingsCopies(world)
		candidates, mayLackLocation = selectPreviousArchiveSettings(settings, copies), isMissing && isSecondCopy && d.hasMovedNode(world)
		if isMissing && len(candidates) > 0 {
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
	if mayLackLocation && len(candidates) == 0 {
		warn(errUnknownPreviousArchive)
	}
	for _, previous := range candidates {
		if err := opened.RetirePrevious(ctx, previous); err != nil {
			warn(fmt.Errorf("neither a node nor a restore with an earlier archive.toml can notice the change, so check `sunreach status` "+
				"after copying the file, and repeat this command once that location is available: %w", err))
		} else if mayLackLocation && !archive.HasRecentUpload(ctx, previous, shards, startedAt) {
			warn(fmt.Errorf("only %s names the previous location=%q, to which no node was uploading. If an earlier release has changed the archive since, %s",
				lastArchiveSettingsName, previous.Location, unknownLocationAdvice))
		}
	}
	return saveErr
}

// recordObsoleteArchiveLocations is Archive.RecordObsoletePredecessors for the world's archive, if that is enabled. It repeats no request to the current location.
func (d Directory) recordObsoleteArchiveLocations(ctx context.Context) error {
	settings, err := archive.LoadSettings(d.GetArchiveSettingsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !settings.IsEnabled {
		return err
	}
	opened, err := archive.Open(settings)
	if err != nil {
		return err
	}
	return opened.RecordObsoletePredecessors(ctx)
}

func (d Directory) hasMovedNode(world *topology.World) bool {
	return slices.ContainsFunc(world.ListPeers(), func(member topology.Node) bool {
		_, err := os.Stat(d.GetConfigPath(member.Name))
		return err != nil
	})
}

// listArchiveSettingsCopies returns the nodes' settings, or without any the authority's second copy, which earlier binaries do not update.
func (d Directory) listArchiveSettingsCopies(world *topology.World) (copies []archive.Settings, isSecondCopy bool) {
	addCopy := func(path string) {
		if settings, err := archive.LoadSettings(path); err == nil && settings.Epoch == world.Epoch {
			copies = append(copies, settings)
		}
	}
	for _, member := range world.ListPeers() {
		addCopy(filepath.Join(d.GetNodePath(member.Name), archive.SettingsFileName))
	}
	if isSecondCopy = len(copies) == 0; isSecondCopy {
		addCopy(filepath.Join(d.getAuthorityPath(), lastArchiveSettingsName))
	}
	return copies, isSecondCopy
}

// selectPreviousArchiveSettings returns one entry for each location that the nodes may upload to. A copy counts only if ofAuthority, which may
// have no location, lacks its key. It then replaces ofAuthority at the same location, whose objects have the copy's key.
func selectPreviousArchiveSettings(ofAuthority archive.Settings, copies []archive.Settings) (previous []archive.Settings) {
	copies = slices.DeleteFunc(copies, func(copied archive.Settings) bool { return copied.EncryptionKey == ofAuthority.EncryptionKey })
	for _, settings := range append(copies, ofAuthority) {
		if settings.Location != "" && !slices.ContainsFunc(previous, settings.HasLocationOf) {
			previous = append(previous, settings)
		}
	}
	return previous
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
