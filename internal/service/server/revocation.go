package server

import (
	"context"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// maxRevocationClockOffset bounds the error of the caller's clock. A late time would revoke future tokens.
const maxRevocationClockOffset = time.Minute

// maxSubjectRevocationAge allows for the request's delay. A subject's revocation spares the tokens that were issued after its time.
// A node that gets the request later has it from its peers.
const maxSubjectRevocationAge = 5 * time.Second

func (a *adminService) RevokeTokens(ctx context.Context, request *sunreachv1.RevokeTokensRequest) (*sunreachv1.RevokeTokensResponse, error) {
	revocation := auth.Revocation{
		TokenID: request.GetTokenId(), Subject: request.GetSubject(), RevokedAt: time.UnixMicro(request.GetRevokedAt()), ExpiresAt: time.UnixMicro(request.GetExpiresAt()),
	}
	if err := revocation.Validate(); err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	earliest, latest := a.verifier.GetTimeBounds()
	maxAge := maxRevocationClockOffset
	if revocation.Subject != "" {
		maxAge = maxSubjectRevocationAge
	}
	if earliest.Sub(revocation.RevokedAt) > maxAge || revocation.RevokedAt.Sub(latest) > maxRevocationClockOffset {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "revoked_at=%s is over %v before or %v after the node's time, %s; correct the wrong clock first",
			revocation.RevokedAt.UTC().Format(time.RFC3339), maxAge, maxRevocationClockOffset, earliest.UTC().Format(time.RFC3339))
	}
	if version := a.backend.GetWorld().GetClusterVersion(); !auth.IsRevocationSupported(version) {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "revoking a token needs cluster version %d, but the world has %d; finalize the upgrade, or retire the token's key", format.Version4, version)
	}
	if err := a.backend.RevokeTokens(revocation); err != nil {
		return nil, protocol.NewErrorf(command.CodeUnavailable, "%v", err)
	}
	a.logger.Info("revoked tokens", "caller", auth.FromContext(ctx).Subject, "token_id", revocation.TokenID, "subject", revocation.Subject)
	return &sunreachv1.RevokeTokensResponse{}, nil
}
