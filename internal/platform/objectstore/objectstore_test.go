package objectstore_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
	"github.com/sulvane/sunreach/internal/platform/objectstore/objectstoretest"
)

func openStore(t *testing.T, config objectstore.Config) objectstore.Store {
	store, err := objectstore.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func listNames(t *testing.T, store objectstore.Store, directory, startAfter string) (names []string, err error) {
	return store.List(t.Context(), directory, startAfter)
}

func checkStore(t *testing.T, store objectstore.Store, objectCount int) {
	if err := errors.Join(store.CreateRoot(t.Context(), "a"), objectstore.Probe(t.Context(), store, "a/probe")); err != nil {
		t.Fatal(err)
	}
	if names, err := listNames(t, store, "a/log", ""); len(names) > 0 || err != nil {
		t.Fatalf("an absent directory has names=%v, error=%v", names, err)
	}
	var expected, paths []string
	for number := range objectCount {
		expected, paths = append(expected, fmt.Sprintf("%04d", number)), append(paths, fmt.Sprintf("a/log/%04d", number))
	}
	for _, name := range append([]string{"a/log2/0001", "a/log/nested/0001"}, paths...) {
		if err := store.Put(t.Context(), name, []byte(name)); err != nil {
			t.Fatal(err)
		}
	}
	if data, err := store.Get(t.Context(), paths[1]); string(data) != paths[1] {
		t.Errorf("Get = %q, %v; expected %q", data, err, paths[1])
	}
	if names, err := listNames(t, store, "a/log", "0001"); !slices.Equal(names, expected[2:]) {
		t.Errorf("List = %v, %v; expected %v", names, err, expected[2:])
	}
	if err := store.Delete(t.Context(), append(paths[1:], "a/log/absent")); err != nil {
		t.Fatal(err)
	}
	if names, err := listNames(t, store, "a/log", ""); !slices.Equal(names, expected[:1]) {
		t.Errorf("List after Delete = %v, %v; expected %v", names, err, expected[:1])
	}
	if _, err := store.Get(t.Context(), paths[1]); !errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("Get of a deleted object = %v, expected %v", err, objectstore.ErrNotFound)
	}
}

func TestDirectory(t *testing.T) {
	checkStore(t, openStore(t, objectstore.Config{Location: t.TempDir()}), 5)
	unmounted := openStore(t, objectstore.Config{Location: filepath.Join(t.TempDir(), "unmounted")})
	if _, err := listNames(t, unmounted, "a", ""); err == nil || unmounted.Put(t.Context(), "a/b", nil) == nil {
		t.Error("a store whose directory is absent reports no error")
	}
}

func TestBucket(t *testing.T) {
	server := objectstoretest.Start(t)
	store := openStore(t, server.Config)
	checkStore(t, store, 1010) // Over one page.
	server.SetFault(objectstoretest.Fault{IsGone: true})
	if _, err := listNames(t, store, "a/log", ""); err == nil {
		t.Error("List succeeded without a server")
	}
	server.SetFault(objectstoretest.Fault{})
	server.Config.SecretAccessKey = "wrong"
	if err := openStore(t, server.Config).Put(t.Context(), "a", []byte("a")); err == nil {
		t.Error("Put succeeded with a wrong key")
	}
}

func TestInvalidConfig(t *testing.T) {
	const endpoint = "http://127.0.0.1:1"
	for expected, config := range map[string]objectstore.Config{
		"absolute path":     {Location: "archive"},
		"takes no endpoint": {Location: "/archive", Endpoint: endpoint},
		`endpoint=""`:       {Location: "s3://bucket"},
		"without a path":    {Location: "s3://bucket", Endpoint: endpoint + "/bucket"},
		"region is empty":   {Location: "s3://bucket", Endpoint: endpoint},
		"access_key_id":     {Location: "s3://bucket", Endpoint: endpoint, Region: "a"},
		`location="s3://"`:  {Location: "s3://", Endpoint: endpoint, Region: "a", AccessKeyID: "a", SecretAccessKey: "a"},
	} {
		if _, err := objectstore.Open(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open(%+v) = %v, expected an error with %q", config, err, expected)
		}
	}
}
