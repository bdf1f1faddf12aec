// Package sunreachv1 is the public API. All but this file is generated from the schema.
package sunreachv1

import (
	"maps"
	"slices"
)

// listKeysDescending replaces the map iteration of the generated MarshalVT methods, which fill their
// buffer backward; see the Makefile. Equal messages then have equal bytes, as a replayed simulation needs.
func listKeysDescending[V any](entries map[string]V) []string {
	keys := slices.Sorted(maps.Keys(entries))
	slices.Reverse(keys)
	return keys
}
