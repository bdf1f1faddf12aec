package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/durable"
)

const (
	// fileOperationTimeout ends the wait for a file system that hangs, as a network mount does without its server.
	fileOperationTimeout = time.Minute
	// maxFileOperationCount bounds the threads that such a file system blocks.
	maxFileOperationCount = 256
)

// directoryStore has one file per object, with the owner and permissions of its own directory. Only CreateRoot
// creates a root, so that nothing is stored in a mount point whose file system is not mounted.
type directoryStore struct {
	path string
	// operations has an element for each running operation.
	operations chan struct{}
}

func openDirectory(path string) Store {
	return &directoryStore{path, make(chan struct{}, maxFileOperationCount)}
}

func (d *directoryStore) getPath(name string) string { return filepath.Join(d.path, name) }

// runOperation returns when ctx ends or after fileOperationTimeout, although the system call continues.
// The caller may read what operation writes only if the error is nil.
func (d *directoryStore) runOperation(ctx context.Context, name string, operation func() error) error {
	ctx, cancel := context.WithTimeout(ctx, fileOperationTimeout)
	defer cancel()
	result := make(chan error, 1)
	select {
	case d.operations <- struct{}{}:
		go func() {
			defer func() { <-d.operations }()
			if ctx.Err() == nil {
				result <- operation()
			}
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return transientError{fmt.Errorf("access %s: %w", d.getPath(name), ctx.Err())}
	}
}

// checkRoot returns an error unless the root of name exists.
func (d *directoryStore) checkRoot(name string) error {
	root, _, _ := strings.Cut(name, "/")
	_, err := os.Stat(d.getPath(root))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrNoRoot, d.getPath(root))
	}
	return err
}

func (d *directoryStore) CreateRoot(ctx context.Context, root string) error {
	return d.runOperation(ctx, root, func() error {
		template, err := os.Stat(d.path)
		if err != nil {
			return err
		}
		return durable.CreateSharedDirectory(d.getPath(root), template)
	})
}

func (d *directoryStore) Put(ctx context.Context, name string, data []byte) error {
	return d.runOperation(ctx, name, func() error {
		if err := d.checkRoot(name); err != nil {
			return err
		}
		template, err := os.Stat(d.path)
		elements := strings.Split(name, "/")
		for count := 2; count < len(elements) && err == nil; count++ {
			err = durable.CreateSharedDirectory(d.getPath(filepath.Join(elements[:count]...)), template)
		}
		if err != nil {
			return err
		}
		return durable.WriteSharedFile(d.getPath(name), data, template)
	})
}

func (d *directoryStore) Get(ctx context.Context, name string) ([]byte, error) {
	var data []byte
	err := d.runOperation(ctx, name, func() (err error) {
		if data, err = os.ReadFile(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err := d.checkRoot(name); err != nil {
			return err
		}
		return fmt.Errorf("get %s: %w", d.getPath(name), ErrNotFound)
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (d *directoryStore) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	var entries []fs.DirEntry
	err := d.runOperation(ctx, directory, func() (err error) {
		if entries, err = os.ReadDir(d.getPath(directory)); errors.Is(err, fs.ErrNotExist) {
			return d.checkRoot(directory)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		// The name of a write in progress starts with a dot.
		if name := entry.Name(); !entry.IsDir() && !strings.HasPrefix(name, ".") && name > startAfter {
			names = append(names, name)
		}
	}
	return names, nil
}

func (d *directoryStore) Delete(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := d.runOperation(ctx, name, func() error { return os.Remove(d.getPath(name)) }); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
