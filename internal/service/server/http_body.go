package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/superseded"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/jsoninput"
	"github.com/sulvane/sunreach/internal/translation/jsonoutput"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// requestBody is the body of an HTTP request that the gateway decodes.
type requestBody struct {
	io.ReadCloser
	server *Server
	// ctx is the request's, with its account and its envelope.
	ctx context.Context
}

// bodyMarshaler decodes a requestBody with package jsoninput, and encodes a response with package jsonoutput.
type bodyMarshaler struct{ *runtime.JSONPb }

func (bodyMarshaler) NewDecoder(body io.Reader) runtime.Decoder { return body.(requestBody) }

// Marshal takes a response, or the object in which the gateway wraps a stream's message or error.
func (m bodyMarshaler) Marshal(value any) ([]byte, error) {
	prefix, suffix := "", ""
	if wrapper, isWrapper := value.(map[string]any); isWrapper && wrapper["result"] != nil {
		prefix, value, suffix = `{"result":`, wrapper["result"], "}"
	}
	message, isGenerated := value.(interface {
		proto.Message
		grpccodec.Message
	})
	if !isGenerated {
		return m.JSONPb.Marshal(value)
	}
	encoded := message.ProtoReflect().GetUnknown()
	if len(encoded) != message.SizeVT() {
		encoded = grpccodec.AppendMessage(nil, message)
	}
	const typicalSizeRatio, minCapacityBytes = 3, 128
	text := append(make([]byte, 0, typicalSizeRatio*len(encoded)+minCapacityBytes), prefix...)
	text, err := jsonoutput.Append(text, message.ProtoReflect().Descriptor(), encoded)
	return append(text, suffix...), err
}

// decodePlainJSON is the fast path of requestBody.Decode. It leaves a batch encoded, as receiveEncodedBatch takes it.
func decodePlainJSON(text []byte, message proto.Message) (isPlain bool) {
	encoded, isPlain := jsoninput.AppendEncoded(nil, text, message.ProtoReflect().Descriptor())
	if _, isBatch := message.(*sunreachv1.BatchRequest); isBatch && isPlain {
		message.ProtoReflect().SetUnknown(encoded)
		return true
	}
	return isPlain && message.(grpccodec.Message).UnmarshalVT(encoded) == nil
}

// Decode returns io.EOF for a body without text, as the gateway expects.
func (b requestBody) Decode(message any) error {
	text, err := io.ReadAll(b)
	if err != nil {
		return err
	} else if len(bytes.TrimSpace(text)) == 0 {
		return io.EOF
	}
	options := jsoninput.Options{AcceptsRoundedIDs: superseded.SelectRules(b.server.config.Backend.GetWorld().GetClusterVersion()).IssuesRoundedIDs}
	err = b.server.runWithRequest(b.ctx, limits.DecodingBytes, len(text), func() error {
		if decodePlainJSON(text, message.(proto.Message)) {
			return nil
		}
		return options.Unmarshal(text, message.(proto.Message))
	})
	if request, isIssue := message.(*sunreachv1.IssuePlayerTokenRequest); isIssue && err == nil {
		return checkEmptyScope(text, request)
	}
	failure, isFailure := errors.AsType[*protocol.Error](err)
	if !isFailure {
		return err
	}
	if _, isWrite := message.(*sunreachv1.WriteRequest); isWrite && failure.SparesRetry {
		b.ctx.Value(envelopeKey{}).(*envelope).failure = failure
		return nil
	}
	return errors.New(failure.Message) // The gateway adds the code.
}

// checkEmptyScope refuses an empty list of operations, which request, the decoding of text, cannot tell from none.
func checkEmptyScope(text []byte, request *sunreachv1.IssuePlayerTokenRequest) error {
	var fields struct{ Operations any }
	if len(request.GetOperations()) == 0 && !request.GetReadOnly() && json.Unmarshal(text, &fields) == nil && fields.Operations != nil {
		return errors.New("operations is empty, which would allow every operation; set read_only to allow none, or omit it")
	}
	return nil
}

// runWithBody calls serve with the size of the requestBody of r reserved. A large one of unknown length counts as the largest.
func (s *Server) runWithBody(r *http.Request, serve func(*http.Request)) error {
	account := s.accounts.Find(r.Context())
	sizeBytes := int(min(r.ContentLength, int64(account.GetMaxRequestBytes())))
	if body := r.Body.(requestBody); sizeBytes < 0 && account.HasLimit(limits.BufferedBytes) {
		prefix, _ := io.ReadAll(io.LimitReader(body, maxSmallRequestSizeBytes+1)) // The next read repeats an error.
		if len(prefix) > maxSmallRequestSizeBytes {
			sizeBytes = account.GetMaxRequestBytes()
		}
		r.Body = requestBody{io.NopCloser(io.MultiReader(bytes.NewReader(prefix), body)), s, body.ctx}
	}
	return s.runWithRequest(r.Context(), limits.BufferedBytes, sizeBytes, func() error {
		serve(r)
		return nil
	})
}
