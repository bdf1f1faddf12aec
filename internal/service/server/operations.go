package server

import (
	"math"
	"reflect"

	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// operationsByType maps each type of WriteRequest.Operation to its operation, whose name is that of the field.
var operationsByType = func() map[reflect.Type]command.Operation {
	operations := map[reflect.Type]command.Operation{}
	for operation := range command.Operation(math.MaxUint8) {
		request := &sunreachv1.WriteRequest{}
		if field := request.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(operation.String())); field != nil {
			request.ProtoReflect().Mutable(field)
			operations[reflect.TypeOf(request.GetOperation())] = operation
		}
	}
	return operations
}()

// authorizeWrite checks the role before any field is validated, so that only an
// operator can make the node parse a catalog. It denies an operation that it does not know.
func authorizeWrite(role auth.Role, request *sunreachv1.WriteRequest) *protocol.Error {
	operation, isKnown := operationsByType[reflect.TypeOf(request.GetOperation())]
	// The translator reports a missing operation.
	if request.GetOperation() == nil || isKnown && role.CanWrite(operation) {
		return nil
	}
	return protocol.NewErrorf(command.CodePermissionDenied, "a token with role=%s cannot %v", role, operation)
}
