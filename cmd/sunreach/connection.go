package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sulvane/sunreach/internal/profile"
)

// defaultWorldDirectory is where init and dev write a world.
const defaultWorldDirectory = ".sunreach"

// connectionFlags are embedded by every command that talks to a running world.
type connectionFlags struct {
	Profile   string   `env:"SUNREACH_PROFILE" placeholder:"FILE" help:"Client profile written by init or dev (default: ${world_directory}/client.toml)."`
	Addresses []string `name:"address" placeholder:"HOST:PORT" help:"gRPC address of a node, instead of those in the profile."`
	Token     string   `env:"SUNREACH_TOKEN" help:"Bearer token, instead of the one in the profile."`
}

func (f *connectionFlags) loadProfile() (*profile.Profile, error) {
	loaded, err := profile.Load(cmp.Or(f.Profile, filepath.Join(defaultWorldDirectory, "client.toml")))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; start a world with `sunreach dev`, or pass --profile", err)
	}
	if err != nil {
		return nil, err
	}
	if len(f.Addresses) > 0 {
		loaded.Addresses = f.Addresses
	}
	loaded.Token = cmp.Or(f.Token, loaded.Token)
	return loaded, loaded.Validate()
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
