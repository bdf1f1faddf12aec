package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/superseded"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/jsoninput"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// requestBody is the body of an HTTP request that the gateway decodes.
type requestBody struct {
	io.ReadCloser
	server *Server
	// ctx is the request's, with its account and its envelope.
	ctx context.Context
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
	options := jsoninput.Options{AcceptsRoundedIDs: superseded.SelectRules(b.server.config.Backend.GetWorld().GetClusterVersion()).IssuesRoundedIDs}
	err = b.server.runWithRequest(b.ctx, limits.DecodingBytes, len(text), func() error { return options.Unmarshal(text, message.(proto.Message)) })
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
