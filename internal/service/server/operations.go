package server

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// authorizeWrite checks the role and the scope before any field is validated, so that only an
// operator can make the node parse a catalog. It denies an operation that it does not know.
func authorizeWrite(principal *auth.Principal, request *sunreachv1.WriteRequest) *protocol.Error {
	role, operation := principal.Role, protocol.GetOperation(request)
	if role == auth.RolePlayer && request.GetExternalReference() != "" {
		// The counterparty's entry names no caller, so a player could forge a service's reference there.
		return protocol.NewErrorf(command.CodePermissionDenied, "a token with role=%s cannot set external_reference", role)
	}
	// The translator reports a missing operation.
	if request.GetOperation() == nil || principal.CanWrite(operation) {
		return nil
	}
	return protocol.NewErrorf(command.CodePermissionDenied, "a token with %s cannot %v", principal.DescribeLimits(), operation)
}
