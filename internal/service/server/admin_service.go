package server

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// exportMessageSizeBytes is the size at which an ExportShardResponse is sent.
const exportMessageSizeBytes = 512 << 10

type adminService struct {
	sunreachv1.UnsafeAdminServiceServer
	backend  Backend
	verifier *auth.Verifier
	logger   *slog.Logger
	accounts *limits.Accounts
	// serving is the Server's.
	serving context.Context
	// readOnlyCaptureSlots has a *semaphore.Weighted for each topology.ShardID.
	readOnlyCaptureSlots sync.Map
	// readCatalog is Server.readCatalog.
	readCatalog func(context.Context) (*catalog.Catalog, bool, error)
}

// maxReadOnlyCaptureCount is half of the captures that can wait for one replica. The rest is for operators' backups.
const maxReadOnlyCaptureCount = 8

func (a *adminService) captureShard(ctx context.Context, id topology.ShardID, cut hlc.Timestamp, needsHistory bool) (kv.Snapshot, uint64, error) {
	if auth.FromContext(ctx).Role == auth.RoleReadOnly {
		stored, _ := a.readOnlyCaptureSlots.LoadOrStore(id, semaphore.NewWeighted(maxReadOnlyCaptureCount))
		slots := stored.(*semaphore.Weighted)
		if !slots.TryAcquire(1) {
			return nil, 0, protocol.NewErrorf(command.CodeOverloaded, "%d exports of shard %v with role=%s are waiting for their cut", maxReadOnlyCaptureCount, id, auth.RoleReadOnly)
		}
		defer slots.Release(1)
		ctx = a.serving // The replica keeps a capture until its cut or its timeout.
	}
	snapshot, appliedIndex, err := a.backend.CaptureShard(ctx, id, cut, needsHistory)
	if err != nil {
		return nil, 0, protocol.NewErrorf(command.CodeUnavailable, "capture shard %v at cut_timestamp=%d: %v", id, cut, err)
	}
	return snapshot, appliedIndex, nil
}

func (a *adminService) GetNodeStatus(ctx context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	if caller := auth.FromContext(ctx); request.GetIncludeRevocations() && caller.Role != auth.RoleOperator {
		return nil, protocol.NewErrorf(command.CodePermissionDenied, "include_revocations=true needs role=%s, got %s", auth.RoleOperator, caller.Role)
	}
	if !request.GetOmitTotals() {
		reservation, err := a.accounts.Find(ctx).Reserve(ctx, limits.Cost{Resource: limits.StatusScans, Amount: 1})
		if err != nil {
			return nil, err
		}
		defer reservation.Release()
	}
	status, err := a.backend.GetStatus(ctx, request)
	if err == nil {
		status.TokenKeyIds, status.IssuerOldestKeyIds = a.verifier.ListKeyIDs()
		status.HasSymmetricTokenKey = a.verifier.HasSymmetricKey() && auth.IsAsymmetricKeySupported(a.backend.GetWorld().GetClusterVersion())
		if assets := a.backend.GetCatalog(); assets != nil {
			status.CatalogRevision = assets.GetRevision()
		}
	}
	return status, err
}

func (a *adminService) GetWorld(context.Context, *sunreachv1.GetWorldRequest) (*sunreachv1.WorldDocument, error) {
	data, err := topology.EncodeWorld(a.backend.GetWorld())
	if err != nil {
		return nil, err
	}
	return &sunreachv1.WorldDocument{WorldToml: string(data)}, nil
}

func (a *adminService) UpdateWorld(_ context.Context, document *sunreachv1.WorldDocument) (*sunreachv1.WorldDocument, error) {
	world, err := topology.ParseWorld([]byte(document.GetWorldToml()))
	if err == nil {
		err = a.backend.UpdateWorld(world)
	}
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "world_toml: %v", err)
	}
	return document, nil
}

func (a *adminService) OverrideQuarantine(ctx context.Context, request *sunreachv1.OverrideQuarantineRequest) (*sunreachv1.OverrideQuarantineResponse, error) {
	id, err := a.parseShard(request.GetShard())
	if err != nil {
		return nil, err
	}
	if err := a.backend.OverrideQuarantine(ctx, id, request.GetLostCells()); err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "override the quarantine of shard %v: %v", id, err)
	}
	return &sunreachv1.OverrideQuarantineResponse{}, nil
}

// maxAcceptedClockOffset allows for a slow request and a laptop without NTP.
const maxAcceptedClockOffset = time.Minute

func (a *adminService) AcceptClock(ctx context.Context, request *sunreachv1.AcceptClockRequest) (*sunreachv1.AcceptClockResponse, error) {
	expected, wall := time.UnixMicro(request.GetCurrentTime()).UTC(), time.Now().UTC()
	if wall.Sub(expected).Abs() > maxAcceptedClockOffset {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "the node's clock reads %s, over %v from current_time=%s; correct the wrong clock first",
			wall.Format(time.RFC3339), maxAcceptedClockOffset, expected.Format(time.RFC3339))
	}
	return &sunreachv1.AcceptClockResponse{}, a.backend.AcceptClock(ctx)
}

func (a *adminService) PromiseClusterVersion(_ context.Context, request *sunreachv1.ClusterVersionRequest) (*sunreachv1.ClusterVersionResponse, error) {
	return changeClusterVersion(request, a.backend.PromiseClusterVersion)
}

func (a *adminService) RaiseClusterVersion(_ context.Context, request *sunreachv1.ClusterVersionRequest) (*sunreachv1.ClusterVersionResponse, error) {
	return changeClusterVersion(request, a.backend.RaiseClusterVersion)
}

func changeClusterVersion(request *sunreachv1.ClusterVersionRequest, change func(format.Version) error) (*sunreachv1.ClusterVersionResponse, error) {
	version := format.Version(min(request.GetClusterVersion(), math.MaxUint8))
	err := version.Check()
	if err == nil {
		err = change(version)
	}
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "cluster_version=%d: %v", request.GetClusterVersion(), err)
	}
	return &sunreachv1.ClusterVersionResponse{}, nil
}

func (a *adminService) parseShard(value uint32) (topology.ShardID, error) {
	if value > math.MaxUint16 || !a.backend.GetWorld().Regions.HasShard(topology.ShardID(value)) {
		return 0, protocol.NewErrorf(command.CodeInvalidArgument, "shard=%d is not a shard of this world", value)
	}
	return topology.ShardID(value), nil
}

func (a *adminService) ExportShard(request *sunreachv1.ExportShardRequest, stream grpc.ServerStreamingServer[sunreachv1.ExportShardResponse]) error {
	id, err := a.parseShard(request.GetShard())
	if err != nil {
		return err
	}
	snapshot, appliedIndex, err := a.captureShard(stream.Context(), id, hlc.Timestamp(request.GetCutTimestamp()), request.GetIncludeHistory())
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := stream.Send(&sunreachv1.ExportShardResponse{AppliedIndex: appliedIndex, FormatVersion: uint32(a.backend.GetWorld().GetClusterVersion())}); err != nil {
		return err
	}
	lower, upper := []byte{kv.SpaceState}, []byte{kv.SpaceState + 1}
	if request.GetIncludeHistory() {
		lower, upper = []byte{0}, []byte{math.MaxUint8}
	}
	response, sizeBytes := &sunreachv1.ExportShardResponse{AppliedIndex: appliedIndex}, 0
	sendRecords := func() error {
		err := errors.Join(stream.Context().Err(), stream.Send(response))
		response, sizeBytes = &sunreachv1.ExportShardResponse{AppliedIndex: appliedIndex}, 0
		return err
	}
	addRecord := func(key, value []byte) error {
		response.Keys, response.Values = append(response.Keys, bytes.Clone(key)), append(response.Values, bytes.Clone(economy.RedactRecord(key, value)))
		if sizeBytes += len(key) + len(value); sizeBytes >= exportMessageSizeBytes {
			return sendRecords()
		}
		return nil
	}
	for _, keys := range (kv.Ranges{{Lower: lower, Upper: upper}}).Subtract(ledger.GetPageKeys(request.GetFirstLedgerSequence())) {
		if err := kv.ScanRange(snapshot, keys.Lower, keys.Upper, addRecord); err != nil {
			return err
		}
	}
	if sizeBytes > 0 {
		return sendRecords()
	}
	return nil
}
