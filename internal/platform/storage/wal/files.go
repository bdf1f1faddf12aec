package wal

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory creates directory and its missing parents, durably.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(directory); err == nil || parent == directory {
		return nil
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the creations and renames in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadFile returns the whole contents of a file.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, errors.Join(err, file.Close())
}
