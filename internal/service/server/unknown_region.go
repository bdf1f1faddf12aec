package server

import (
	"context"
	"errors"
	"regexp"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A node's layout may lack an added region, for example after a pause. invalid_argument is final, so a node
// answers it for an unknown region only once a shard has confirmed, after the request arrived, that it has logged
// no more regions. Every shard logs a region before that region serves, so a shard of the node's own region suffices.

var errLayoutBehind = protocol.NewErrorf(command.CodeUnavailable,
	"the request names a region, or an ID of a region, that is not in this node's topology, which may be outdated")

// unknownRegionPattern matches the validation errors that an added region can make obsolete.
// A match in a client's quoted text only causes a needless check.
var unknownRegionPattern = regexp.MustCompile(`names unknown region|is not a region|is not an ID of this world|is unknown or repeated`)

func (s *Server) newLayoutChecker() *sharedReader {
	return s.newSharedReader(catalogCheckInterval, func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		_, cell := s.config.Backend.GetWorld().FindNode(s.config.Node)
		if cell == nil {
			return nil, errLayoutBehind
		}
		return s.readShard(ctx, topology.GetControlShard(cell.Region), request)
	})
}

func hasUnknownRegion(failure *sunreachv1.Error) bool {
	return failure.GetCode() == command.CodeInvalidArgument.String() && unknownRegionPattern.MatchString(failure.GetMessage())
}

func isLayoutConfirmed(used topology.Layout, response *sunreachv1.ReadResponse) bool {
	return response.GetShardLedger() != nil && int(response.GetShardLedger().GetRegionCount()) <= len(used)
}

// startLayoutCheck passes call, which failed because used lacks a region, to
// receiver. It replaces the failure by a refusal unless used is confirmed as current.
func (s *Server) startLayoutCheck(call *rpc.Call, used topology.Layout, receiver rpc.Receiver) {
	s.layoutChecker.startRead(assetCountQuery, nil, func(response *sunreachv1.ReadResponse) {
		if !isLayoutConfirmed(used, response) {
			failCall(call, errLayoutBehind)
		}
		receiver.Complete([]*rpc.Call{call})
	})
}

// checkLayout is startLayoutCheck for any answered call, and blocks.
func (s *Server) checkLayout(call *rpc.Call, used topology.Layout) {
	if hasUnknownRegion(call.Response.GetError()) {
		done := make(synchronous.Signal)
		s.startLayoutCheck(call, used, done)
		<-done
	}
}

// checkLayoutError is checkLayout for the error of an RPC that validates its own request.
func (s *Server) checkLayoutError(ctx context.Context, err error, used topology.Layout) error {
	if failure, isFailure := errors.AsType[*protocol.Error](err); isFailure && hasUnknownRegion(failure.BuildDetail()) {
		if response, _ := s.layoutChecker.waitForRead(ctx, assetCountQuery); !isLayoutConfirmed(used, response) {
			return errLayoutBehind
		}
	}
	return err
}
