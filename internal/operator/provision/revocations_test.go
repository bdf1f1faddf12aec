package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestConcurrentRevocationsAreAllRecorded(t *testing.T) {
	const revocationCount = 8
	directory := Directory(t.TempDir())
	if err := os.Mkdir(directory.getAuthorityPath(), 0o700); err != nil {
		t.Fatal(err)
	}
	var group errgroup.Group
	for index := range revocationCount {
		group.Go(func() error {
			_, err := directory.recordRevocations(t.Context(), []auth.Revocation{auth.NewSubjectRevocation(fmt.Sprint("zone-", index), time.Now())})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if recorded, err := auth.LoadRevocations(directory.getRevocationsPath()); err != nil || recorded.Len() != revocationCount {
		t.Errorf("revocation_count=%d error=%v, expected %d", recorded.Len(), err, revocationCount)
	}
}

func TestUnwritableRevocationsFailWithoutATimeout(t *testing.T) {
	_, err := Directory(t.TempDir()).recordRevocations(t.Context(), nil)
	if !errors.Is(err, fs.ErrNotExist) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error=%v, expected only that the authority's directory does not exist", err)
	}
}
