package archive

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

const (
	// SettingsFileName is the name of the Settings in the directories of the authority and of each node.
	SettingsFileName      = "archive.toml"
	settingsFormatVersion = 1
	keySizeBytes          = 32
	maxSettingSeconds     = 100 * 366 * 24 * 60 * 60
)

// Settings is everything that writing or reading an archive needs.
type Settings struct {
	FormatVersion int `toml:"format_version"`
	// IsEnabled says whether the nodes upload. A disabled archive can still be restored.
	IsEnabled bool `toml:"enabled"`
	// HasStandbys makes messages between cells wait for a standby, so that a lost cell can be restored alone. It is off by default,
	// because one stalled shard then delays its whole region's remote trade. Set it if a rollback of the world costs more. See journal/standbys.md.
	HasStandbys bool `toml:"standbys,omitempty"`
	// Epoch is that of the world.
	Epoch int64 `toml:"epoch"`
	objectstore.Config
	// EncryptionKey is an AES-256 key in hexadecimal. The log has the secrets of open draws.
	EncryptionKey             string `toml:"encryption_key"`
	RetentionSeconds          int64  `toml:"retention_seconds"`
	CheckpointIntervalSeconds int64  `toml:"checkpoint_interval_seconds"`
}

// NewSettings returns settings with a new key, and no location or intervals.
func NewSettings(epoch int64) Settings {
	var key [keySizeBytes]byte
	_, _ = rand.Read(key[:]) // It never fails.
	return Settings{FormatVersion: settingsFormatVersion, Epoch: epoch, EncryptionKey: hex.EncodeToString(key[:])}
}

// LoadSettings reads the file at path. Open validates the result.
func LoadSettings(path string) (settings Settings, err error) {
	err = tomlfile.LoadVersioned(path, settingsFormatVersion, &settings)
	return settings, err
}

// Save writes the file at path, for its owner only.
func (s Settings) Save(path string) error { return tomlfile.Save(path, s, 0o600) }

func (s Settings) validate() (key []byte, err error) {
	if s.CheckpointIntervalSeconds < 1 || s.RetentionSeconds < s.CheckpointIntervalSeconds || s.RetentionSeconds > maxSettingSeconds {
		return nil, fmt.Errorf("checkpoint_interval_seconds=%d must be at least 1, and retention_seconds=%d from that to %d",
			s.CheckpointIntervalSeconds, s.RetentionSeconds, maxSettingSeconds)
	}
	if key, err = hex.DecodeString(s.EncryptionKey); err != nil || len(key) != keySizeBytes {
		return nil, fmt.Errorf("encryption_key must be %d hexadecimal digits", 2*keySizeBytes)
	}
	return key, nil
}

func (s Settings) getCheckpointInterval() time.Duration {
	return time.Duration(s.CheckpointIntervalSeconds) * time.Second
}
