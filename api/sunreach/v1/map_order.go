// Package sunreachv1 is the public API. All but this file is generated from the schema.
package sunreachv1

import "slices"

// listKeysDescending replaces the map iteration of the generated MarshalVT methods, which fill their
// buffer backward; see the Makefile. Equal messages then have equal bytes, as a replayed simulation needs.
func listKeysDescending[V any](entries map[string]V) []string {
	keys := make([]string, 0, len(entries))
	for key := range entries {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	slices.Reverse(keys)
	return keys
}
