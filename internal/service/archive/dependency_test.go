package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

func TestCopiedCutKeepsTheRecordOfThePreviousLocation(t *testing.T) {
	for _, hasLateCheckpoint := range []bool{false, true} {
		r, _ := newArchivedReplica(t)
		previous := r.archive.settings
		current, err := Open(r.getMovedSettings())
		economytest.RequireNoError(t, err)
		replacedAt := r.now
		if hasLateCheckpoint {
			replacedAt = 1 // The leader has missed the change.
		}
		r.changeSettings(current.settings)
		records, err := current.listPredecessors(t.Context())
		economytest.RequireNoError(t, err)
		economytest.RequireNoError(t, current.store.Delete(t.Context(), []string{records[0].recordName}))
		economytest.RequireNoError(t, current.PutPredecessor(t.Context(), previous, replacedAt))
		r.openForRestore(current.settings)
		economytest.RequireNoError(t, r.archive.copyLastCut(t.Context(), testLayout, testShards))
		economytest.RequireNoError(t, current.prune(t.Context(), testShards, r.now.Add(90*time.Minute)))
		economytest.RequireNoError(t, r.uploader.updatePreviousLocations(t.Context()))
		economytest.RequireEqual(t, "previous_locations", fmt.Sprint(r.uploader.GetStatus().PreviousLocations), fmt.Sprint([]string{previous.Location}))
		economytest.RequireNoError(t, os.RemoveAll(previous.Location))
		economytest.RequireEqual(t, "warning_count", r.openForRestore(current.settings), 1)
		r.checkHistory()
	}
}

func TestCopyReportsALostChunk(t *testing.T) {
	r, _ := newArchivedReplica(t)
	chunks, _ := r.listFiles(chunkDirectory)
	economytest.RequireNoError(t, damageChunk(chunks[len(chunks)-1]))
	r.changeSettings(r.getMovedSettings())
	r.openForRestore(r.archive.settings)
	if err := r.archive.copyLastCut(t.Context(), testLayout, testShards); !IsObjectLost(err) {
		t.Errorf("error = %v, expected the damaged chunk", err)
	}
}

func TestGapAfterACopyIsNoLoss(t *testing.T) {
	r, _ := newArchivedReplica(t)
	previous := r.archive
	r.changeSettings(r.getMovedSettings())
	current := r.archive
	// The leader has yet to get the new settings.
	end := Position{r.now.Add(time.Minute), uint64(len(r.log)) + 1}
	economytest.RequireNoError(t, previous.putObject(t.Context(), previous.getShardPath(testShards[0], checkpointDirectory, end.String()), new(manifest).encode()))
	r.openForRestore(current.settings)
	economytest.RequireNoError(t, r.archive.copyLastCut(t.Context(), testLayout, testShards))
	records, err := current.listPredecessors(t.Context())
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "gap_count", len(excludePredecessorGaps([]Gap{{After: end.Timestamp}}, records)), 0)
}

func TestOnlyAShardThatLagsBehindAnotherIsStalled(t *testing.T) {
	// The codecs' channels must not belong to the bubble.
	_, err := getDecompressor().DecodeAll(getCompressor().EncodeAll([]byte("a"), nil), nil)
	economytest.RequireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		r := newTestReplica(t)
		shards := topology.Layout{{ShardCount: 4}}.ListShards()
		// The last shard has no checkpoint.
		for index, lag := range []time.Duration{0, uploadInterval, 2 * stallTimeout} {
			name := r.archive.getShardPath(shards[index], checkpointDirectory, Position{r.now.Add(-lag), 2}.String())
			economytest.RequireNoError(t, r.archive.putObject(t.Context(), name, new(manifest).encode()))
		}
		stalled, err := r.archive.listStalledShards(t.Context(), shards)
		economytest.RequireNoError(t, err)
		economytest.RequireEqual(t, "stalled", fmt.Sprint(stalled), fmt.Sprint(shards[2:3]))
	})
}

func TestReturnToALocationIsNoLoss(t *testing.T) {
	r := newTestReplica(t)
	r.mintCount = 1
	for _, settings := range []Settings{r.getMovedSettings(), r.archive.settings} {
		for range 2 {
			r.applyMints(2)
			r.upload(r.beginTerm())
		}
		r.applyMints(2)
		r.droppedIndex = uint64(len(r.log))
		r.changeSettings(settings)
	}
	term := r.beginTerm()
	r.upload(term)
	survey, err := r.archive.surveyShard(t.Context(), testShards[0])
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "gap_count", len(survey.Gaps), 1)
	economytest.RequireNoError(t, term.scrubObjects(t.Context(), r.archive, func(context.Context, time.Duration) error { return nil }))
	economytest.RequireEqual(t, "loss_count", r.uploader.GetStatus().LossCount, 0)
}

func TestRequestToAPredecessorIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 7 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	settings := newTestReplica(t).archive.settings
	settings.Config = objectstore.Config{Location: "s3://bucket/first", Endpoint: server.URL, Region: "test", AccessKeyID: "a", SecretAccessKey: "b"}
	if _, err := openReachable(t.Context(), settings, time.Minute); err == nil || objectstore.IsTransient(err) {
		t.Errorf("error = %v, expected the refusal that follows the outage", err)
	}
}

func TestMarkerOfADisabledArchiveConcernsOnlyRestores(t *testing.T) {
	r := newTestReplica(t)
	r.mintCount = 1
	disabled := r.archive.settings
	disabled.IsEnabled = false
	economytest.RequireNoError(t, r.archive.Retire(t.Context(), disabled))
	term := r.beginTerm()
	for range 2 {
		r.applyMints(2)
		r.upload(term)
	}
	economytest.RequireNoError(t, term.verifyIfDue(t.Context()))
	economytest.RequireEqual(t, "restorable_time", term.getRestorableTime(), r.now)
	economytest.RequireEqual(t, "is_stored", r.uploader.UploadStandbyEntries(testShards[0], r.log), true)
	economytest.RequireEqual(t, "is_disabled", errors.Is(r.archive.CheckLatest(t.Context(), r.now), ErrDisabled), true)
}

func TestAddedShardWithEntriesIsNeverOmittedFromACut(t *testing.T) {
	r, _ := newArchivedReplica(t)
	layout := append(slices.Clone(testLayout), topology.Layout{{Name: "asia", ShardCount: 1, IsAdded: true}}...)
	added, first := layout.ListShards()[1], Position{r.now - 5, 2}
	economytest.RequireNoError(t, r.archive.store.Put(t.Context(), r.archive.getShardPath(added, checkpointDirectory, Position{0, 1}.String()), []byte("damaged")))
	economytest.RequireNoError(t, r.archive.putObject(t.Context(), r.archive.getShardPath(added, logDirectory, segment{Position{0, 1}, first}.formatName()), nil))
	if _, err := r.archive.FindWorldCut(t.Context(), layout, Latest); !strings.Contains(fmt.Sprint(err), "is damaged") {
		t.Errorf("error = %v, expected one that names the damaged manifest", err)
	}
	cut, err := r.archive.FindWorldCut(t.Context(), layout, first.Timestamp-1)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "shard_count", len(cut.Chains), 1)
}
