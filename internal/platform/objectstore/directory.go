package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/sulvane/sunreach/internal/base/durable"
)

// directoryStore has one file per object. It never creates its own directory, so a missing mount is an error.
type directoryStore string

func (d directoryStore) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStore) checkExists(ctx context.Context) error {
	_, err := os.Stat(string(d))
	return errors.Join(ctx.Err(), err)
}

func (d directoryStore) Put(ctx context.Context, name string, data []byte) error {
	if err := d.checkExists(ctx); err != nil {
		return err
	}
	if err := durable.CreateDirectory(filepath.Dir(d.getPath(name))); err != nil {
		return err
	}
	return durable.WriteFile(d.getPath(name), data, 0o600)
}

func (d directoryStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.ReadFile(d.getPath(name))
}

func (d directoryStore) List(ctx context.Context, directory, startAfter string, visit func(string) bool) error {
	entries, err := os.ReadDir(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return d.checkExists(ctx)
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		// The name of a write in progress starts with a dot.
		if name := entry.Name(); !entry.IsDir() && !strings.HasPrefix(name, ".") && name > startAfter && !visit(name) {
			break
		}
	}
	return nil
}

func (d directoryStore) Delete(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}
