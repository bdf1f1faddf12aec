package worker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
)

func TestCatalogUpdateLastsFromItsFirstPartUntilAfterItsLast(t *testing.T) {
	for _, assetCount := range []int{1, 4000} {
		t.Run(fmt.Sprint("asset_count=", assetCount), func(t *testing.T) {
			replica, _ := newLeader(t)
			progress := replica.GetProgress()
			requireUpdatingAfter := func(duration time.Duration, expected bool) {
				t.Helper()
				localtest.AdvanceTime(replica.Node, duration)
				if replica.ApplyCalls(term); progress.IsUpdatingCatalog() != expected {
					t.Fatalf("is_updating_catalog=%t at index=%d revision=%d, expected %t", !expected, replica.LastIndex, progress.GetCatalog().GetRevision(), expected)
				}
			}
			requireUpdatingAfter(0, false)
			file, err := catalog.GetDefault().FormatFile()
			if err != nil {
				t.Fatal(err)
			}
			var assets strings.Builder
			for index := range assetCount {
				fmt.Fprintf(&assets, `{id = %d, name = "relic%d", kind = "stackable"},`, 500_000+index, index)
			}
			update := strings.Replace(string(file), "assets = [", "assets = ["+assets.String(), 1)
			commitCalls(replica, replica.NewWrite(t, 1, fmt.Sprintf("update_catalog {catalog_toml: %q}", update)))
			for progress.GetCatalog().GetRevision() == 0 {
				requireUpdatingAfter(time.Minute, true)
			}
			if isTurnOffloaded(replica, func() {}); !isTurnOffloaded(replica, func() {}) {
				t.Error("a turn during the update ran on the event loop")
			}
			requireUpdatingAfter(4*time.Second, true)
			requireUpdatingAfter(time.Second, false)
		})
	}
}
