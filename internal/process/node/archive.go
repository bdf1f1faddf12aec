package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/process/parallelism"
	"github.com/sulvane/sunreach/internal/service/archive"
)

const archiveSettingsInterval = time.Second

// GetArchiveSettingsPath returns the path of the archive's settings, which need not exist.
func (c *Config) GetArchiveSettingsPath() string {
	return filepath.Join(filepath.Dir(c.Path), archive.SettingsFileName)
}

// OpenArchive returns nil if the node has no enabled archive.
func (c *Config) OpenArchive(world *topology.World) (*archive.Archive, error) {
	return c.openArchive(world, false)
}

// openArchive returns nil if the node has no archive of world, or a disabled one without includesDisabled.
func (c *Config) openArchive(world *topology.World, includesDisabled bool) (*archive.Archive, error) {
	opened, err := archive.OpenFile(c.GetArchiveSettingsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	switch settings := opened.GetSettings(); {
	case !settings.IsEnabled && (!includesDisabled || settings.Epoch != world.Epoch):
		return nil, nil
	case settings.Epoch != world.Epoch:
		return nil, fmt.Errorf("%s has epoch=%d, but the world has epoch=%d; run `sunreach archive enable` for this world", c.GetArchiveSettingsPath(), settings.Epoch, world.Epoch)
	}
	return opened, nil
}

// archiver runs the archive.Uploader that the settings file describes, and is its archive.Node.
type archiver struct {
	*Node
	store storage.Store
	// settings are those of the running uploader, which stopUploader ends.
	settings     archive.Settings
	stopUploader func()
}

func (n *Node) startArchiving(disk *storage.Disk) (stop func()) {
	a := &archiver{Node: n, store: disk.Store, stopUploader: func() {}}
	a.reloadSettings()
	stopPolling := startPolling(archiveSettingsInterval, func(context.Context) { a.reloadSettings() })
	return func() {
		stopPolling()
		a.stopUploader()
	}
}

// reloadSettings keeps the running uploader if the file is invalid.
func (a *archiver) reloadSettings() {
	opened, err := a.config.OpenArchive(a.GetWorld())
	if err != nil {
		if previous := a.archiveSettingsError.Swap(new(err.Error())); previous == nil || *previous != err.Error() {
			a.logger.Error("ignoring the archive's settings", "error", err)
		}
		return
	}
	a.archiveSettingsError.Store(nil)
	var settings archive.Settings
	if opened != nil {
		settings = opened.GetSettings()
	}
	if settings == a.settings {
		return
	}
	a.stopUploader()
	a.settings, a.stopUploader = settings, func() {}
	a.loop.post(func() {
		a.loop.engine.Host().SetUploading(opened != nil)
		a.loop.engine.SetStandbys(settings.HasStandbys)
	})
	a.logger.Info("adopted the archive's settings", "location", settings.Location)
	if opened == nil {
		a.uploader.Store(nil)
		return
	}
	uploader := archive.NewUploader(opened, a, a.logger)
	a.uploader.Store(uploader)
	isRestart := false
	a.stopUploader = startTask(func(ctx context.Context) {
		if isRestart {
			uploader = archive.NewUploader(opened, a, a.logger)
			a.uploader.Store(uploader)
		}
		isRestart = true
		uploader.Run(ctx)
	})
}

// uploadEntries is shard.Config.UploadEntries.
func (n *Node) uploadEntries(shard topology.ShardID, entries []*raftpb.Entry, done func(isStored bool)) {
	uploader := n.uploader.Load()
	go func() {
		var isStored bool
		_ = panics.Catch(func() { isStored = n.storeStandbyEntries(uploader, shard, entries) })
		n.loop.post(func() { done(isStored) })
	}()
}

// storeStandbyEntries uses the disabled archive if uploader is nil: the entries precede `archive disable`, and may be the only copy of a lost shard's log.
func (n *Node) storeStandbyEntries(uploader *archive.Uploader, shard topology.ShardID, entries []*raftpb.Entry) (isStored bool) {
	if uploader != nil {
		return uploader.UploadStandbyEntries(shard, entries)
	}
	disabled, _ := n.config.openArchive(n.GetWorld(), true) // reloadSettings reports an invalid file.
	return disabled != nil && disabled.PutStandbyEntries(context.Background(), shard, entries) == nil
}

func (n *Node) addArchiveStatus(status *sunreachv1.NodeStatus) {
	if uploader := n.uploader.Load(); uploader != nil {
		status.Archive = uploader.GetStatus()
	}
	if message := n.archiveSettingsError.Load(); message != nil {
		status.ArchiveSettingsError = *message
	}
}

func (a *archiver) GetCellTime() hlc.Timestamp { return hlc.FromTime(a.Node.GetCellTime()) }

func (a *archiver) RunInBackground(work func()) { parallelism.RunInBackground(work) }

func (a *archiver) ListLeaderTerms(ctx context.Context) (terms map[topology.ShardID]uint64, err error) {
	err = a.loop.execute(ctx, func() { terms = a.loop.engine.Host().ListLeaderTerms() })
	return terms, err
}

func (a *archiver) SetUploadedIndex(shard topology.ShardID, index uint64) {
	a.loop.post(func() { a.loop.engine.Host().SetUploadedIndex(shard, index) })
}

func (a *archiver) ReadAppliedLog(ctx context.Context, shard topology.ShardID, previousIndex uint64, limitBytes int) (log replication.AppliedLog, err error) {
	err = a.executeWithError(ctx, func() (err error) {
		log, err = a.loop.engine.Host().ReadAppliedLog(shard, previousIndex, limitBytes)
		return err
	})
	if err == nil {
		err = log.LoadStored(a.store, previousIndex, limitBytes)
	}
	return log, err
}

func (a *archiver) ReadBacklog(ctx context.Context, shard topology.ShardID) ([]*raftpb.Entry, error) {
	var backlog replication.Backlog
	err := a.executeWithError(ctx, func() (err error) {
		backlog, err = a.loop.engine.Host().ReadBacklog(shard)
		return err
	})
	if err != nil {
		return nil, err
	}
	return backlog.LoadEntries(a.store)
}

func (a *archiver) OpenCheckpoint(ctx context.Context, shard topology.ShardID) (kv.Snapshot, error) {
	var prefix []byte
	err := a.executeWithError(ctx, func() (err error) {
		prefix, err = a.loop.engine.Host().GetStorePrefix(shard)
		return err
	})
	if err != nil {
		return nil, err
	}
	return replicastore.NewSnapshot(a.store, prefix), nil
}
