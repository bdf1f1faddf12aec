package objectstore

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
)

const probeObjectCount = 3

// Probe returns an error unless store puts, gets, lists and deletes as Store specifies. It uses only directory, and leaves that empty.
func Probe(ctx context.Context, store Store, directory string) error {
	var names, paths []string
	for number := range probeObjectCount {
		name := "object-" + strconv.Itoa(number)
		names, paths = append(names, name), append(paths, path.Join(directory, name))
	}
	for _, name := range slices.Backward(paths) {
		if err := store.Put(ctx, name, []byte(name)); err != nil {
			return err
		}
	}
	if data, err := store.Get(ctx, paths[0]); err != nil {
		return err
	} else if string(data) != paths[0] {
		return fmt.Errorf("the location returns content=%.100q for an object with content=%q", data, paths[0])
	}
	checkListing := func(startAfter string, expected []string) error {
		listed, err := store.List(ctx, directory, startAfter)
		if err == nil && !slices.Equal(listed, expected) {
			err = fmt.Errorf("the location lists names=%v in %s with start_after=%q, expected %v", listed, directory, startAfter, expected)
		}
		return err
	}
	listErr := checkListing(names[0], names[1:])
	if err := store.Delete(ctx, paths); listErr != nil {
		return listErr
	} else if err != nil {
		return err
	}
	return checkListing("", nil)
}
