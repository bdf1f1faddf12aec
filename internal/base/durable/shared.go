package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// What several users share gets the owner, group and permissions of a template directory, whatever the process's umask.

// CreateSharedDirectory creates the directory at path, unless it exists. Its parent must exist.
func CreateSharedDirectory(path string, template fs.FileInfo) error {
	if err := os.Mkdir(path, template.Mode().Perm()); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := copyAccess(path, template, template.Mode()); err != nil {
		return err
	}
	return Sync(path)
}

// WriteSharedFile replaces the file at path atomically. The name of its temporary file starts with a dot.
func WriteSharedFile(path string, content []byte, template fs.FileInfo) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, copyAccess(file.Name(), template, template.Mode()&0o666), syncFile(file), file.Close()); err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // It may have been renamed.
	}
	return err
}

// copyAccess omits what the process may not change, and what the file system does not store.
func copyAccess(path string, template fs.FileInfo, mode fs.FileMode) error {
	copyOwner(path, template)
	if err := os.Chmod(path, mode); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
