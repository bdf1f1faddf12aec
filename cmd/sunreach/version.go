package main

import "runtime/debug"

// version is set by the release build, with -ldflags "-X main.version=...".
var version string

func getVersion() string {
	if information, found := debug.ReadBuildInfo(); found && version == "" {
		return information.Main.Version
	}
	return version
}
