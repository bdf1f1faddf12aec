package server

import (
	"context"
	"errors"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var errDraining = newStatusError(protocol.BuildError(command.CodeUnavailable, "the node is stopping; use another node"))

// getTransportStatus returns the gRPC code of a failed read, and the HTTP
// status of any response, that has the given code.
func getTransportStatus(code command.Code) (codes.Code, int) {
	switch code {
	case command.CodeUnauthenticated:
		return codes.Unauthenticated, http.StatusUnauthorized
	case command.CodePermissionDenied:
		return codes.PermissionDenied, http.StatusForbidden
	case command.CodeOverloaded, command.CodeRateLimited, command.CodeQuotaExceeded:
		return codes.ResourceExhausted, http.StatusTooManyRequests
	case command.CodeKeyNotFound, command.CodePlayerNotFound, command.CodeListingNotFound,
		command.CodeDropNotFound, command.CodeTradeNotFound, command.CodeEntryNotFound, command.CodeItemNotFound, command.CodeSaleNotFound,
		command.CodeOrderNotFound, command.CodeReceiptNotFound, command.CodeMailNotFound, command.CodePlayerErased:
		return codes.NotFound, http.StatusNotFound
	case command.CodeKeyConflict, command.CodeKeyExpired, command.CodeStaleLease, command.CodeCursorExpired, command.CodeDrawNotDecided, command.CodeUpgradeNotFinalized:
		return codes.FailedPrecondition, http.StatusUnprocessableEntity
	case command.CodeInternal:
		return codes.Internal, http.StatusInternalServerError
	}
	switch code.Outcome() {
	case command.OutcomeRejected:
		return codes.FailedPrecondition, http.StatusConflict
	case command.OutcomeRefused:
		return codes.Unavailable, http.StatusServiceUnavailable
	case command.OutcomeError:
		return codes.InvalidArgument, http.StatusBadRequest
	default:
		return codes.Unavailable, http.StatusGatewayTimeout
	}
}

// newStatusError returns a gRPC error that carries detail.
func newStatusError(detail *sunreachv1.Error) error {
	code, _ := getTransportStatus(protocol.FindCode(detail.GetCode()))
	result, err := status.New(code, detail.GetCode()+": "+detail.GetMessage()).WithDetails(detail)
	if err != nil {
		return status.Errorf(codes.Internal, "encode error detail: %v", err)
	}
	return result.Err()
}

// convertError returns a handler's error as a gRPC error.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return newStatusError(describeError(err))
}

// describeError returns the API form of any error.
func describeError(err error) *sunreachv1.Error {
	if failure, found := errors.AsType[*protocol.Error](err); found {
		return failure.BuildDetail()
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return protocol.BuildError(command.CodeUnknown, err.Error())
	}
	result := status.Convert(err)
	for _, element := range result.Details() {
		if detail, isDetail := element.(*sunreachv1.Error); isDetail {
			return detail
		}
	}
	code := command.CodeInternal
	switch result.Code() {
	case codes.InvalidArgument, codes.NotFound, codes.Unimplemented, codes.FailedPrecondition:
		code = command.CodeInvalidArgument
	case codes.Canceled, codes.DeadlineExceeded:
		code = command.CodeUnknown
	case codes.Unavailable:
		code = command.CodeUnavailable
	}
	return protocol.BuildError(code, result.Message())
}
