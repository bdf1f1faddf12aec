package protocol

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestEveryOperationHasASchemaFieldAndATranslation(t *testing.T) {
	fields := (&sunreachv1.WriteRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	if operationCount := len(command.ListOperations()); fields.Len() != operationCount {
		t.Errorf("WriteRequest has %d operations, and the descriptor table has %d", fields.Len(), operationCount)
	}
	for _, operation := range command.ListOperations() {
		field := fields.ByName(protoreflect.Name(operation.String()))
		if field == nil {
			t.Errorf("WriteRequest has no operation %q", operation)
			continue
		}
		request := &sunreachv1.WriteRequest{}
		request.ProtoReflect().Mutable(field)
		translator := Translator{Layout: topology.Layout{{Name: "east", ShardCount: 1}}, Catalog: catalog.GetDefault()}
		_, _ = translator.TranslateWrite(request) // The empty fields are invalid, but the operation is chosen first.
		if translator.command.Operation != operation {
			t.Errorf("%s was translated to %s", operation, translator.command.Operation)
		}
	}
}
