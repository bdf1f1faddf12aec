package topology

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

const worldFormatVersion = 1

type worldFile struct {
	FormatVersion int `toml:"format_version"`
	World
}

// LoadWorld reads and validates the topology file at path.
func LoadWorld(path string) (*World, error) {
	var file worldFile
	if err := tomlfile.LoadVersioned(path, worldFormatVersion, &file); err != nil {
		return nil, err
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.World, nil
}

// SaveWorld replaces the topology file at path atomically.
func SaveWorld(path string, world *World) error {
	return tomlfile.Save(path, worldFile{FormatVersion: worldFormatVersion, World: *world}, 0o644)
}

// ParseWorld decodes and validates the content of a topology file.
func ParseWorld(data []byte) (*World, error) {
	var file worldFile
	if err := tomlfile.DecodeVersioned(data, worldFormatVersion, &file); err != nil {
		return nil, err
	}
	if err := file.Validate(); err != nil {
		return nil, err
	}
	return &file.World, nil
}

// EncodeWorld returns the content of world's topology file.
func EncodeWorld(world *World) ([]byte, error) {
	return toml.Marshal(worldFile{FormatVersion: worldFormatVersion, World: *world})
}
