package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A directory that is copied over another has the files of two stores, which look like one damaged store.
// So each has an empty file that names its owner. A directory may lack it.
const ownerPrefix = "owner-"

func (d *Disk) listOwnerFiles() []string {
	names, _ := d.options.FileSystem.List(d.getPath(""))
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, ownerPrefix) })
}

func (d *Disk) checkSingleOwner() error {
	if names := d.listOwnerFiles(); len(names) > 1 {
		return fmt.Errorf("data directory %s has the files of several nodes, %s, because one was copied over another; move it away, and copy the new directory again",
			d.directory, strings.Join(names, " and "))
	}
	return nil
}

// RecordOwner names owner in the directory, instead of any earlier one. A failure, as on a full disk, is only logged.
func (d *Disk) RecordOwner(owner string) {
	var err error
	if names, path := d.listOwnerFiles(), d.getPath(ownerPrefix+owner); len(names) == 0 {
		var file vfs.File
		if file, err = d.options.FileSystem.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	} else if previous := d.getPath(names[0]); previous != path {
		err = d.options.FileSystem.Rename(previous, path)
	}
	if err != nil {
		d.options.Logger.Warn("could not record the data directory's owner", "error", err)
	}
}
