package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

// defaultWorldDirectory is where init and dev write a world.
const defaultWorldDirectory = ".sunreach"

// connectionFlags are embedded by every command that talks to a running world.
type connectionFlags struct {
	directoryFlag
	Profile   string   `env:"SUNREACH_PROFILE" placeholder:"FILE" help:"Client profile written by init or dev (default: client.toml in the world directory)."`
	Addresses []string `name:"address" placeholder:"HOST:PORT" help:"gRPC address of a node, instead of those in the profile."`
	Token     string   `env:"SUNREACH_TOKEN" help:"Bearer token, instead of the one in the profile."`

	// onAttempt, if not nil, is the OnAttempt of the clients.
	onAttempt func(*client.Call, client.Attempt)
}

// AfterApply lets --directory prevail over SUNREACH_PROFILE, which may name another world.
func (f *connectionFlags) AfterApply(parsed *kong.Context) error {
	hasFlag := func(name string) bool {
		return slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool { return element.Flag != nil && element.Flag.Name == name })
	}
	if hasFlag("directory") && !hasFlag("profile") {
		f.Profile = ""
	}
	return nil
}

func (f *connectionFlags) loadProfile() (*profile.Profile, error) {
	loaded, err := profile.Load(cmp.Or(f.Profile, f.Directory.GetProfilePath()))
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

// connectAdmin returns an administrative client, which the caller closes, and the current topology.
func (f *connectionFlags) connectAdmin(ctx context.Context) (*admin.Client, *topology.World, error) {
	loaded, err := f.loadProfile()
	if err != nil {
		return nil, nil, err
	}
	adminClient := admin.NewClient(loaded)
	world, err := adminClient.GetWorld(ctx)
	if err != nil {
		adminClient.Close()
		return nil, nil, err
	}
	return adminClient, world, nil
}
