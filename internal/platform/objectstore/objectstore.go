// Package objectstore stores immutable objects in an S3-compatible bucket or in a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

var (
	// ErrNotFound means that the store is available, and lacks the object.
	ErrNotFound = errors.New("the object does not exist")
	// ErrNoRoot means that a directory lacks a root, because it is not mounted or was emptied.
	ErrNoRoot = errors.New("the directory does not exist; mount its file system, or run `sunreach archive enable` again if it was deleted")
)

// Store is a set of named objects. It is safe for concurrent use. A name is a path with slashes, whose first element is its root.
type Store interface {
	// CreateRoot must have been called once, by any process, before a name under root is used.
	CreateRoot(ctx context.Context, root string) error
	// Put stores an object atomically and durably.
	Put(ctx context.Context, name string, data []byte) error
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the base names of the objects in directory that are above startAfter, in ascending order. An absent directory is empty.
	List(ctx context.Context, directory, startAfter string) ([]string, error)
	// Delete ignores absent objects.
	Delete(ctx context.Context, names []string) error
}

// Config locates a Store. Nothing but Location and Endpoint selects the host that it contacts.
type Config struct {
	// Location is s3://BUCKET/PREFIX, or the absolute path of a directory.
	Location string `toml:"location"`
	// The remaining fields are for a bucket. Endpoint is the URL of its server.
	Endpoint        string `toml:"endpoint,omitempty"`
	Region          string `toml:"region,omitempty"`
	AccessKeyID     string `toml:"access_key_id,omitempty"`
	SecretAccessKey string `toml:"secret_access_key,omitempty"`
}

const bucketScheme = "s3://"

// IsBucket reports whether the location is not a directory.
func (c Config) IsBucket() bool { return strings.HasPrefix(c.Location, bucketScheme) }

// Open checks config. It makes no request.
func Open(config Config) (Store, error) {
	if !config.IsBucket() {
		if !filepath.IsAbs(config.Location) {
			return nil, fmt.Errorf("location=%q must be s3://BUCKET/PREFIX or an absolute path", config.Location)
		} else if config != (Config{Location: config.Location}) {
			return nil, fmt.Errorf("location=%q is a directory, which takes no endpoint, region or access key", config.Location)
		}
		return openDirectory(config.Location), nil
	}
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.TrimSuffix(config.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host {
		return nil, fmt.Errorf("endpoint=%q must be the server's URL without a path, such as https://s3.example.com", config.Endpoint)
	}
	if config.Region == "" {
		return nil, errors.New("region is empty; a server without regions takes us-east-1")
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, errors.New("access_key_id and secret_access_key must not be empty")
	}
	return openBucket(config, endpoint)
}
