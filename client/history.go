package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// ledgerSilenceTimeout allows for a stream's start and for two lost heartbeats.
const ledgerSilenceTimeout = 3 * time.Second

// LedgerHandler processes one batch, which may be empty. Store the batch's
// cursor with its effects to resume after a restart. An error ends the stream.
type LedgerHandler func(*sunreachv1.LedgerBatch) error

type ledgerStream = grpc.ServerStreamingClient[sunreachv1.LedgerBatch]

// StreamEvents passes each new ledger entry of request's players to handle,
// once and in order, and resumes on another node after a failure. It returns
// the error of ctx or of handle, or an *Error if the request is invalid or no
// node has served it for Options.Timeout.
//
// Every batch's cursor includes request's AfterVersions, so omit them when you resume from one.
func (c *Client) StreamEvents(ctx context.Context, request *sunreachv1.StreamEventsRequest, handle LedgerHandler) error {
	afterVersions := request.GetAfterVersions()
	handleBatch := func(batch *sunreachv1.LedgerBatch) error {
		if afterVersions != nil { // Probes read it from the second batch on.
			afterVersions = nil
		}
		return handle(batch)
	}
	return c.followLedger(ctx, request.GetCursor(), handleBatch,
		func(ctx context.Context, service sunreachv1.HistoryServiceClient, cursor string) (ledgerStream, error) {
			batches, err := service.StreamEvents(ctx, &sunreachv1.StreamEventsRequest{Players: request.GetPlayers(), Cursor: cursor, AfterVersions: afterVersions})
			return eventStream{batches, len(afterVersions)}, err
		})
}

// eventStream fails if its node has ignored the request's after_versions, as those of earlier releases do.
type eventStream struct {
	ledgerStream
	afterVersionCount int
}

func (s eventStream) Recv() (*sunreachv1.LedgerBatch, error) {
	batch, err := s.ledgerStream.Recv()
	if err == nil && int(batch.GetAfterVersionCount()) != s.afterVersionCount {
		return nil, errors.New("the node ignores after_versions until it is upgraded")
	}
	return batch, err
}

// ExportLedger is like StreamEvents for all retained entries. Unless request
// has Follow set, it returns nil after the last one.
func (c *Client) ExportLedger(ctx context.Context, request *sunreachv1.ExportLedgerRequest, handle LedgerHandler) error {
	return c.followLedger(ctx, request.GetCursor(), handle,
		func(ctx context.Context, service sunreachv1.HistoryServiceClient, cursor string) (ledgerStream, error) {
			return service.ExportLedger(ctx, &sunreachv1.ExportLedgerRequest{Regions: request.GetRegions(), Follow: request.GetFollow(), Cursor: cursor})
		})
}

// ledgerFollower is one logical stream over its successive connections.
type ledgerFollower struct {
	client  *Client
	options Options
	open    func(ctx context.Context, service sunreachv1.HistoryServiceClient, cursor string) (ledgerStream, error)
	handle  LedgerHandler
	cursor  string
	// hasProgressed says that the last connection moved the cursor, or outlasted its first batch, which any node sends.
	hasProgressed bool
	// betterNode is set if the last connection was closed for that node.
	betterNode *node
	// handlerErr is the error that handle returned.
	handlerErr error
}

func (c *Client) followLedger(ctx context.Context, cursor string, handle LedgerHandler,
	open func(context.Context, sunreachv1.HistoryServiceClient, string) (ledgerStream, error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	follower := ledgerFollower{client: c, options: c.options, open: open, handle: handle, cursor: cursor}
	deadline := c.getTime() + c.options.Timeout
	wasUnauthenticated, rejections := false, cursorRejections{}
	// substitute is nil unless the last node has failed without a batch, or a probe has found a better one.
	var substitute *node
	for nodeIndex := rand.IntN(1 << 16); ; {
		nodes := c.routes.Load().aggregators
		source := cmp.Or(substitute, nodes[nodeIndex%len(nodes)])
		startedAt := c.getTime()
		hasReceived, err := follower.receiveBatches(ctx, source)
		if hasReceived {
			clear(rejections)
		}
		// The next aggregator may have failed with this one, so a node that is known to run comes first.
		if table := c.routes.Load(); substitute == nil && !hasReceived && len(table.localNodes) > len(nodes) {
			substitute = table.findConnectedNode(source)
		} else {
			substitute = follower.betterNode
		}
		if substitute == nil && !hasReceived && c.getTime()-startedAt >= ledgerSilenceTimeout {
			substitute = follower.findRespondingNode(ctx, source)
		}
		if substitute == nil {
			nodeIndex++
		}
		switch {
		case follower.handlerErr != nil:
			return follower.handlerErr
		case errors.Is(err, io.EOF):
			return nil
		case follower.hasProgressed:
			deadline = c.getTime() + c.options.Timeout
			// The failed node's successor would otherwise have to catch up all of its streams.
			nodeIndex += rand.IntN(max(len(nodes)-1, 1))
		}
		detail := c.reviseCursorRejection(rejections, source, follower.cursor, describeStreamError(err))
		outcome := getReadOutcome(detail)
		// A node ends a stream whose token has expired; the next one has a fresh token.
		// A token can also expire before the first batch, so GetToken gets a second call then.
		isUnauthenticated := detail.GetCode() == codeUnauthenticated
		mayRenewToken := hasReceived || (c.options.GetToken != nil && !wasUnauthenticated)
		wasUnauthenticated = isUnauthenticated && !hasReceived
		isFinal := outcome == sunreachv1.Outcome_OUTCOME_ERROR && (!isUnauthenticated || !mayRenewToken)
		if ctx.Err() == nil && (isFinal || c.getTime() >= deadline) {
			return newError(ctx, outcome, detail, "")
		}
		c.requestRefresh() // The nodes may have been removed.
		if !sleep(ctx, max(getRetryAfter(detail), maxBackoff)) {
			return ctx.Err()
		}
	}
}

// receiveBatches runs one stream on one node. The error is io.EOF after the last batch.
func (f *ledgerFollower) receiveBatches(ctx context.Context, source *node) (hasReceived bool, err error) {
	f.hasProgressed, f.betterNode = false, nil
	address, longStallSignal := source.address, *source.longStallSignal.Load()
	connection, err := Dial(address, f.options)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	prober := ledgerProber{follower: f, source: source, waitStartedAt: time.Now(), missingTimeout: minMissingTimeout}
	defer prober.probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(ledgerSilenceTimeout, cancel)
	defer silence.Stop()
	go func() {
		select {
		case <-longStallSignal:
			cancel()
		case <-ctx.Done():
		}
	}()
	batches, err := f.open(ctx, sunreachv1.NewHistoryServiceClient(connection), f.cursor)
	if err != nil {
		return false, status.Convert(err).Err()
	}
	for {
		batch, err := batches.Recv()
		if errors.Is(err, io.EOF) {
			return hasReceived, errors.New("the stream ended before its last batch")
		}
		if err != nil {
			return hasReceived, err
		}
		// Recv returns buffered batches after a cancellation.
		if err := ctx.Err(); err != nil {
			return hasReceived, err
		}
		silence.Stop()
		f.hasProgressed = hasReceived || batch.GetCursor() != f.cursor
		if f.handlerErr = f.handle(batch); f.handlerErr != nil {
			return true, f.handlerErr
		}
		if batch.GetIsLast() {
			return true, io.EOF
		}
		f.cursor, hasReceived = batch.GetCursor(), true
		if f.betterNode = prober.observeBatch(ctx, batch); f.betterNode != nil {
			return true, fmt.Errorf("%s has no answer from the regions %q", address, batch.GetMissingRegions())
		}
		silence.Reset(ledgerSilenceTimeout)
	}
}

// describeStreamError returns the server's detail of a gRPC error, or an equivalent.
func describeStreamError(err error) *sunreachv1.Error {
	failure := status.Convert(err)
	for _, element := range failure.Details() {
		if detail, isDetail := element.(*sunreachv1.Error); isDetail {
			return detail
		}
	}
	if failure.Code() == codes.Unauthenticated {
		return &sunreachv1.Error{Code: codeUnauthenticated, Message: failure.Message()}
	}
	return &sunreachv1.Error{Code: codeUnknown, Message: failure.Message()}
}
