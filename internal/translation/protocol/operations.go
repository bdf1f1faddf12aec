package protocol

import (
	"math"
	"reflect"

	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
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

// GetOperation returns the operation of request without validating it, or zero, which no role may issue.
func GetOperation(request *sunreachv1.WriteRequest) command.Operation {
	return operationsByType[reflect.TypeOf(request.GetOperation())]
}
