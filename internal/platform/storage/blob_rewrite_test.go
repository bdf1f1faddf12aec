package storage

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/kv"
)

// Pebble rewrites a blob file once most of its values are deleted.
func TestBlobFileIsVerifiedBeforeItsRewrite(t *testing.T) {
	defer func(age time.Duration) { blobRewriteMinimumAge = age }(blobRewriteMinimumAge)
	blobRewriteMinimumAge = 0
	const pageCount = 200
	formatKey := func(page byte) []byte { return []byte{0, 0, 0, 1, kv.SpaceHistory, 'L', page} }
	formatValue := func(page byte) []byte { return bytes.Repeat([]byte{'v', page}, 4096) }
	for _, isDamaged := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		disk, err := Open("data", Options{FileSystem: fileSystem})
		if err != nil {
			t.Fatal(err)
		}
		var pages, deletion kv.Batch
		for page := range byte(pageCount) {
			pages.Set(formatKey(page), formatValue(page))
		}
		deletion.DeleteRange(formatKey(0), formatKey(pageCount-1))
		err = errors.Join(disk.Store.Write(nil, &pages), disk.Store.Flush())
		names, _ := fileSystem.List(disk.getPath(storeName))
		for _, name := range names {
			if isDamaged && strings.HasSuffix(name, blobSuffix) {
				contents, _ := fileSystem.UnsafeGetFileDataBuffer(disk.getPath(storeName) + "/" + name)
				contents[bytes.Index(contents, formatValue(pageCount-1))] ^= 1
			}
		}
		err = errors.Join(err, disk.Store.Write(nil, &deletion), disk.store.database.Compact(t.Context(), formatKey(0), formatKey(pageCount), false))
		if err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); disk.store.failure.getError() == nil && disk.store.database.Metrics().Compact.BlobFileRewriteCount == 0; {
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("is_damaged=%t: no rewrite ended", isDamaged)
			}
		}
		if err := errors.Join(disk.Close(), disk.store.failure.getError()); errors.Is(err, ErrCorrupt) != isDamaged {
			t.Errorf("is_damaged=%t, but error=%v", isDamaged, err)
		}
	}
}
