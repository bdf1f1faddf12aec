package queries

import (
	"google.golang.org/protobuf/encoding/protowire"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// inheritanceField is the unknown field of a ReadRequest with an InheritanceQuery, and of its response. Such
// a request has no query, so protocol.Translator.ValidateRead keeps a client from sending it.
const inheritanceField protowire.Number = 1000

// InheritanceQuery is a read that only nodes send, from format.Version5. It asks for the inheritance.Report of one ID.
type InheritanceQuery struct {
	Player topology.PlayerID
	Key    string
	// Operation, Target and Serial are those of the write, or zero.
	Operation      command.Operation
	Target, Serial uint64
	// With Inheritance, the response is instead that of a get_request_status with IncludesPlayerWrites.
	Inheritance          []byte
	IncludesPlayerWrites bool
}

// BuildRequest returns the request for the shard of Player.
func (q *InheritanceQuery) BuildRequest() *sunreachv1.ReadRequest {
	encoded := wire.AppendBytes(command.AppendPlayer(nil, q.Player), []byte(q.Key))
	encoded = wire.AppendBytes(records.AppendIntegers(append(encoded, byte(q.Operation)), q.Target, q.Serial), q.Inheritance)
	request := new(sunreachv1.ReadRequest)
	request.ProtoReflect().SetUnknown(encodeInheritanceField(wire.AppendBool(encoded, q.IncludesPlayerWrites)))
	return request
}

func decodeInheritanceQuery(request *sunreachv1.ReadRequest) (InheritanceQuery, error) {
	_, encoded, _ := grpccodec.CutField(request.ProtoReflect().GetUnknown(), inheritanceField)
	decoder := wire.NewDecoder(encoded)
	decoded := InheritanceQuery{
		command.ReadPlayer(&decoder), string(decoder.ReadBytes()), command.Operation(decoder.ReadUint8()),
		decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBytes(), decoder.ReadBool(),
	}
	return decoded, decoder.Err()
}

func encodeInheritanceField(value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, inheritanceField, protowire.BytesType), value)
}

// DecodeReport returns the answer to an InheritanceQuery. It fails for a response that is nil or an error.
func DecodeReport(response *sunreachv1.ReadResponse) (inheritance.Report, error) {
	_, encoded, _ := grpccodec.CutField(response.ProtoReflect().GetUnknown(), inheritanceField)
	return inheritance.DecodeReport(encoded)
}

func (r *Reader) queryInheritance(request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, DiskQuery) {
	query, err := decodeInheritanceQuery(request)
	if err != nil {
		return protocol.BuildReadError(command.CodeInvalidArgument, "query: %v", err), nil
	}
	if inherited := inheritance.Decode(query.Inheritance); inherited != nil {
		return r.queryKeyStatus(query.Player, query.Key, query.IncludesPlayerWrites, inherited)
	}
	owner := r.Holdings.FindPlayer(query.Player.Account)
	report := inheritance.Report{
		Predecessors: r.Holdings.ListPredecessors(owner), Announcers: r.Accounts.ListAnnouncers(query.Player.Account), Successor: r.Holdings.GetAccount(owner).Successor,
	}
	lookups, lookUpTarget := r.startStatusLookup(query.Player, query.Key), r.state.PrepareTargetReport(query.Player, query.Operation, query.Target, query.Serial)
	return finishQuery(lookups.needsDisk || lookUpTarget != nil, func(reader kv.Reader) (*sunreachv1.ReadResponse, error) {
		lookups.reader = reader
		if report.Key = lookups.findKey(); lookups.err == nil && lookUpTarget != nil {
			report.Target, lookups.err = lookUpTarget(reader)
		}
		if lookups.err != nil {
			return nil, lookups.err
		}
		response := new(sunreachv1.ReadResponse)
		response.ProtoReflect().SetUnknown(encodeInheritanceField(report.Append(nil)))
		return response, nil
	})
}

// finishQuery returns query if needsDisk, and otherwise its response.
func finishQuery(needsDisk bool, query DiskQuery) (*sunreachv1.ReadResponse, DiskQuery) {
	if needsDisk {
		return nil, query
	}
	response, _ := query(nil) // Only the disk can fail.
	return response, nil
}
