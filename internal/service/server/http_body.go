package server

import (
	"bytes"
	"errors"
	"io"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/jsoninput"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// requestBody is the body of an HTTP request that the gateway decodes.
type requestBody struct {
	io.ReadCloser
	// runDecoder is Server.runDecoder with the request's context.
	runDecoder func(sizeBytes int, decode func() error) error
	// envelope is that of the request's context.
	envelope *envelope
}

// bodyMarshaler decodes a requestBody with package jsoninput.
type bodyMarshaler struct{ *runtime.JSONPb }

func (bodyMarshaler) NewDecoder(body io.Reader) runtime.Decoder { return body.(requestBody) }

// Decode returns io.EOF for a body without text, as the gateway expects.
func (b requestBody) Decode(message any) error {
	text, err := io.ReadAll(b)
	if err != nil {
		return err
	} else if len(bytes.TrimSpace(text)) == 0 {
		return io.EOF
	}
	err = b.runDecoder(len(text), func() error { return jsoninput.Unmarshal(text, message.(proto.Message)) })
	failure, isFailure := errors.AsType[*protocol.Error](err)
	if !isFailure {
		return err
	}
	if _, isWrite := message.(*sunreachv1.WriteRequest); isWrite && failure.SparesRetry {
		b.envelope.failure = failure
		return nil
	}
	return errors.New(failure.Message) // The gateway adds the code.
}
