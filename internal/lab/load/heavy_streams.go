package load

import (
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// errStreamComplete is how a handler ends an event stream.
var errStreamComplete = errors.New("the stream has delivered the expected entries")

// streamEventsUntil passes batches to handle until that reports completion.
func (c *heavyCaller) streamEventsUntil(ctx context.Context, request *sunreachv1.StreamEventsRequest, handle func(*sunreachv1.LedgerBatch) (isComplete bool, err error)) error {
	err := c.client.StreamEvents(ctx, request, func(batch *sunreachv1.LedgerBatch) error {
		isComplete, err := handle(batch)
		if err == nil && isComplete {
			return errStreamComplete
		}
		return err
	})
	if errors.Is(err, errStreamComplete) {
		return nil
	}
	return err
}

// getEventCursor returns the cursor of a stream of players that starts now.
func (c *heavyCaller) getEventCursor(ctx context.Context, players []string) (cursor string, err error) {
	err = c.streamEventsUntil(ctx, &sunreachv1.StreamEventsRequest{Players: players}, func(batch *sunreachv1.LedgerBatch) (bool, error) {
		cursor = batch.GetCursor()
		return true, nil
	})
	return cursor, err
}

// prepareStreamResumes divides the active players among streams whose cursor precedes the warm-up. Each
// stream also follows one marker player per shard, and has caught up once it has a new entry of each.
func (c *heavyCaller) prepareStreamResumes(ctx context.Context) (heavyLoad, error) {
	markersByShard := map[topology.ShardID]string{}
	for account := c.firstAccount; len(markersByShard) < c.layout[c.home.id].ShardCount; account++ {
		marker := topology.PlayerID{Region: c.home.id, Account: account}
		markersByShard[c.layout.GetShardMap().GetPlayerShard(marker)] = c.layout.FormatPlayer(marker)
	}
	markers := slices.Sorted(maps.Values(markersByShard))
	cursor, err := c.getEventCursor(ctx, markers)
	requests, verifiers := make([]*sunreachv1.StreamEventsRequest, c.RequestCount), make([]*checker.StreamVerifier, c.RequestCount)
	for index := range requests {
		players := slices.Clone(markers)
		for rank := index; rank < c.home.activeRanks.count; rank += c.RequestCount {
			players = append(players, c.formatSeededPlayer(c.home, rank))
		}
		requests[index], verifiers[index] = &sunreachv1.StreamEventsRequest{Players: players, Cursor: cursor}, checker.NewStreamVerifier(players, currency)
	}
	resumeStreams := c.newConcurrentLoad(func(ctx context.Context, index int) error {
		remainingCount := len(markers)
		return c.streamEventsUntil(ctx, requests[index], func(batch *sunreachv1.LedgerBatch) (bool, error) {
			for _, entry := range batch.GetEntries() {
				if _, isMarker := slices.BinarySearch(markers, entry.GetPlayer()); isMarker {
					remainingCount--
				}
			}
			return remainingCount == 0, verifiers[index].CheckEntries(batch.GetEntries())
		})
	})
	return func(ctx context.Context) error {
		err := c.submitSetup(ctx, len(markers), func(index int) *heavyCall {
			return newHeavyWrite(markers[index], newMint("import", newAmounts(currency, 1)))
		})
		if err != nil {
			return err
		}
		return resumeStreams(ctx)
	}, err
}

// prepareLedgerExports reads the first RowCount entries of each export.
func (c *heavyCaller) prepareLedgerExports(context.Context) (heavyLoad, error) {
	return c.newConcurrentLoad(func(ctx context.Context, index int) error {
		return c.callNode(index, func(connection *grpc.ClientConn) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			export, err := sunreachv1.NewHistoryServiceClient(connection).ExportLedger(ctx, &sunreachv1.ExportLedgerRequest{Regions: []string{c.layout[c.home.id].Name}})
			var batch grpccodec.Frame
			for entryCount := 0; entryCount < c.RowCount && err == nil; entryCount += countLedgerEntries(batch.Data) {
				err = export.RecvMsg(&batch)
			}
			return err
		})
	}), nil
}

// countLedgerEntries counts the entries of an encoded LedgerBatch. Decoding them would delay the generator's other requests.
func countLedgerEntries(batch []byte) (count int) {
	const entriesField = 1
	for {
		number, _, length := protowire.ConsumeField(batch)
		if length < 0 {
			return count
		}
		if batch = batch[length:]; number == entriesField {
			count++
		}
	}
}

// regionExporter is the admin.ExportGroup of one process that exports one region.
type regionExporter topology.RegionID

func (r regionExporter) OwnsShard(shard topology.ShardID) bool {
	return shard.Region() == topology.RegionID(r)
}

func (regionExporter) AgreeOnCut(_ context.Context, cut hlc.Timestamp, failure error) (hlc.Timestamp, error) {
	return cut, failure
}

// prepareShardExports reads what an audit or a backup reads of the home region.
func (c *heavyCaller) prepareShardExports(context.Context) (heavyLoad, error) {
	options := admin.ExportOptions{IncludeHistory: true, Group: regionExporter(c.home.id)}
	return c.newConcurrentLoad(func(ctx context.Context, _ int) error {
		_, err := c.config.Admin.ExportWorld(ctx, c.config.World, options, func(export *admin.ShardExport) error {
			return export.ReadRecords(func(_, _ []byte) error { return nil })
		})
		return err
	}), nil
}

// prepareStatusReads alternates between a node's status, with the totals of every asset, and its catalog.
func (c *heavyCaller) prepareStatusReads(context.Context) (heavyLoad, error) {
	methods := []string{sunreachv1.AdminService_GetNodeStatus_FullMethodName, sunreachv1.AdminService_GetCatalog_FullMethodName}
	return c.newConcurrentLoad(func(ctx context.Context, index int) error {
		return c.callNode(index/len(methods), func(connection *grpc.ClientConn) error {
			return connection.Invoke(ctx, methods[index%len(methods)], &grpccodec.Frame{}, &grpccodec.Frame{})
		})
	}), nil
}

// callNode passes a new connection with the read-only token to call. Consecutive indexes select different nodes.
func (c *heavyCaller) callNode(index int, call func(*grpc.ClientConn) error) error {
	addresses := c.listAddresses()
	connection, err := client.Dial(addresses[index%len(addresses)], c.getClientOptions(auth.RoleReadOnly))
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(connection)
}
