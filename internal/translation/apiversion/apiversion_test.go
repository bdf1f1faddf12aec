package apiversion_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
)

func loadReleasedSchema(t *testing.T, commit string) *protoregistry.Files {
	encoded, err := os.ReadFile("../../../api/released/" + commit + ".binpb")
	if err != nil {
		t.Fatal(err)
	}
	var set descriptorpb.FileDescriptorSet
	if err := proto.Unmarshal(encoded, &set); err != nil {
		t.Fatal(err)
	}
	files, err := protodesc.FileOptions{AllowUnresolvable: true}.NewFiles(&set)
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// listNewFieldPaths returns the paths to the fields that released lacks, except whole operations.
func listNewFieldPaths(message protoreflect.MessageDescriptor, released *protoregistry.Files) (paths [][]protoreflect.FieldDescriptor) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		_, err := released.FindDescriptorByName(field.FullName())
		isOperation := field.ContainingOneof() != nil && field.ContainingOneof().FullName() == "sunreach.v1.WriteRequest.operation"
		if err != nil && !isOperation {
			paths = append(paths, []protoreflect.FieldDescriptor{field})
		} else if err == nil && field.Message() != nil {
			for _, path := range listNewFieldPaths(field.Message(), released) {
				paths = append(paths, slices.Insert(path, 0, field))
			}
		}
	}
	return paths
}

// setField gives the field at path a value that is not its default.
func setField(message protoreflect.Message, path []protoreflect.FieldDescriptor) {
	field := path[0]
	value := message.NewField(field)
	if field.IsList() {
		value = value.List().NewElement()
	}
	if field.IsMap() {
		value.Map().Set(protoreflect.ValueOfString("name").MapKey(), value.Map().NewValue())
	}
	switch value.Interface().(type) {
	case bool:
		value = protoreflect.ValueOf(true)
	case string:
		value = protoreflect.ValueOf("text")
	case []byte:
		value = protoreflect.ValueOf([]byte("text"))
	case int64:
		value = protoreflect.ValueOf(int64(1))
	case uint64:
		value = protoreflect.ValueOf(uint64(1))
	case uint32:
		value = protoreflect.ValueOf(uint32(1))
	case protoreflect.EnumNumber:
		value = protoreflect.ValueOf(field.Enum().Values().Get(field.Enum().Values().Len() - 1).Number())
	}
	if len(path) > 1 {
		setField(value.Message(), path[1:])
	}
	if field.IsList() {
		message.Mutable(field).List().Append(value)
	} else {
		message.Set(field, value)
	}
}

func TestEveryFieldThatAReleaseLacksNeedsALaterVersion(t *testing.T) {
	var checkedCount int
	for commit, version := range map[string]format.Version{"959f11a": format.Version3} {
		for _, path := range listNewFieldPaths(new(sunreachv1.WriteRequest).ProtoReflect().Descriptor(), loadReleasedSchema(t, commit)) {
			if path[0].FullName() == "sunreach.v1.WriteRequest.bulk" {
				continue // It changes when a write runs, and not what it does.
			}
			if path[len(path)-1].FullName() == "sunreach.v1.CreateDrop.announces_now" {
				continue // A node that ignores it does what it says.
			}
			if path[len(path)-1].Name() == "run_id" {
				continue // A node that ignores it returns none.
			}
			request := &sunreachv1.WriteRequest{}
			setField(request.ProtoReflect(), path)
			if checkedCount++; apiversion.GetMinVersion(request) <= version {
				t.Errorf("a node of %s ignores %s: GetMinVersion must return a version above %d for it", commit, path[len(path)-1].FullName(), version)
			}
		}
	}
	if checkedCount == 0 {
		t.Fatal("no field was checked")
	}
}

// A generated stub does not call GetMinVersion.
func TestReleasedNodeExecutesNoPartOfAnItemUpdate(t *testing.T) {
	descriptor, err := loadReleasedSchema(t, "959f11a").FindDescriptorByName("sunreach.v1.WriteRequest")
	if err != nil {
		t.Fatal(err)
	}
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Exchange{Exchange: &sunreachv1.Exchange{
		Sink: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1}}, Update: []*sunreachv1.ItemUpdate{{Serial: 1}},
	}}}
	encoded, err := request.MarshalVT()
	released := dynamicpb.NewMessage(descriptor.(protoreflect.MessageDescriptor))
	if err := errors.Join(err, proto.Unmarshal(encoded, released)); err != nil {
		t.Fatal(err)
	}
	var failure error
	if released.WhichOneof(released.Descriptor().Oneofs().ByName("operation")) != nil {
		failure = errors.New("a node of 959f11a sees an exchange with only the sink")
	}
	expectedfailure.Require(t, "stubs-1", failure)
}

func TestEveryOperationAndQueryThatAReleaseLacksNeedsALaterVersion(t *testing.T) {
	released, checkedCount := loadReleasedSchema(t, "959f11a"), 0
	write, read := &sunreachv1.WriteRequest{}, &sunreachv1.ReadRequest{}
	for request, getMinVersion := range map[proto.Message]func() format.Version{
		write: func() format.Version { return apiversion.GetMinVersion(write) }, read: func() format.Version { return apiversion.GetMinReadVersion(read) },
	} {
		fields := request.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
		for index := range fields.Len() {
			field := fields.Get(index)
			_, err := released.FindDescriptorByName(field.FullName())
			request.ProtoReflect().Mutable(field)
			if checkedCount++; getMinVersion() > format.Version3 != (err != nil) {
				t.Errorf("%s has min_version=%d, and version 3's schema gives err=%v", field.FullName(), getMinVersion(), err)
			}
		}
	}
	if checkedCount < 60 {
		t.Errorf("checked_count=%d, expected all operations and queries", checkedCount)
	}
}

// No version check reaches a generated stub, and a node of c57a456f ignores unknown fields. So a field that changes an effect needs a new operation.
func TestFourthReleaseIgnoresNoFieldThatChangesAnEffect(t *testing.T) {
	harmless := []protoreflect.FullName{"sunreach.v1.CreateDrop.announces_now", "sunreach.v1.Mint.run_id", "sunreach.v1.ClawBack.run_id", "sunreach.v1.FreezePlayer.run_id"}
	for _, request := range []proto.Message{new(sunreachv1.WriteRequest), new(sunreachv1.IssuePlayerTokenRequest)} {
		for _, path := range listNewFieldPaths(request.ProtoReflect().Descriptor(), loadReleasedSchema(t, "c57a456f")) {
			if name := path[len(path)-1].FullName(); !slices.Contains(harmless, name) {
				t.Errorf("a node of c57a456f executes a request without %s", name)
			}
		}
	}
}

func BenchmarkKnownFields(b *testing.B) {
	known := apiversion.NewKnownFields(new(sunreachv1.WriteRequest))
	transfer := &sunreachv1.Transfer{Recipient: "europe:2", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 5}}}
	encoded, err := (&sunreachv1.WriteRequest{Player: "europe:1", IdempotencyKey: "key", Operation: &sunreachv1.WriteRequest_Transfer{Transfer: transfer}}).MarshalVT()
	for err == nil && b.Loop() {
		err = known.CheckMessage(encoded)
	}
	if err != nil {
		b.Fatal(err)
	}
}
