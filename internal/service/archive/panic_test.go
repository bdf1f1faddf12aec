package archive

import (
	"context"
	"log/slog"
	"testing"

	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// panickingNode leads no shard, and fails the uploads that read its world.
type panickingNode struct{ Node }

func (panickingNode) GetWorld() *topology.World { panic("injected by the test") }

func (panickingNode) ListLeaderTerms(context.Context) (map[topology.ShardID]uint64, error) {
	return map[topology.ShardID]uint64{}, nil
}

func TestPanicOfOneUploadEndsAllAndContinuesInRun(t *testing.T) {
	t.Parallel()
	uploader := NewUploader(newTestReplica(t).archive, panickingNode{}, slog.New(slog.DiscardHandler))
	if panics.Catch(func() { uploader.Run(t.Context()) }) == nil {
		t.Error("Run has returned without the panic")
	}
}
