// Package format enumerates the cluster versions. A version fixes every stored
// format, every message between nodes and every rule of the state machine.
package format

import "fmt"

// Version is a cluster version. Versions are ordered, and a released one never changes.
type Version uint8

const (
	// Version1 is the first release.
	Version1 Version = 1
	// Version2 is the second release.
	Version2 Version = 2
	// Version3 is the third release.
	Version3 Version = 3
	// Version4 is the fourth release.
	Version4 Version = 4
	// Version5 has every format and rule that was added after the fourth release.
	Version5 Version = 5

	// Oldest is the lowest version whose data this binary opens.
	Oldest = Version1
	// OldestServing is the lowest version at which this binary serves, and runs beside other binaries.
	// A node raises an older world to it when it starts.
	OldestServing = Version3
	// Latest is the highest version that this binary supports.
	Latest = Version5
)

// Check returns an error unless this binary supports the version.
func (v Version) Check() error {
	if v < Oldest || v > Latest {
		return fmt.Errorf("cluster version=%d is not supported: this binary supports versions %d to %d", v, Oldest, Latest)
	}
	return nil
}

// CheckServing returns an error unless this binary runs and operates a world of the version.
func (v Version) CheckServing() error {
	if v < OldestServing {
		return fmt.Errorf("cluster version=%d is below %d, the oldest that this binary serves: stop all nodes, and start them with this binary", v, OldestServing)
	}
	return v.Check()
}
