// Package format enumerates the cluster versions. A version fixes every stored
// format, every message between nodes and every rule of the state machine.
package format

// Version is a cluster version. Versions are ordered, and a released one never changes.
type Version uint8

const (
	// Version1 is the first release.
	Version1 Version = 1
	// Version2 has every format and rule that was added after the first release.
	Version2 Version = 2

	// Oldest and Latest bound the versions that this binary supports.
	Oldest = Version1
	Latest = Version2
)
