// Package version reports the version of the running binary.
package version

import "runtime/debug"

// release is set by `make release`, with the linker's -X flag.
var release string

// Get returns the release version, or else the module version that the Go toolchain recorded.
func Get() string {
	if information, found := debug.ReadBuildInfo(); found && release == "" {
		return information.Main.Version
	}
	return release
}
