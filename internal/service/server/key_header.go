package server

import (
	"regexp"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// idempotencyKeyHeader is the HTTP header and the gRPC metadata key that can
// replace WriteRequest.idempotency_key.
const idempotencyKeyHeader = "idempotency-key"

var (
	// structuredString matches a String of RFC 8941, section 3.3.3.
	structuredString = regexp.MustCompile(`^"([ !#-\[\]-~]|\\["\\])*"$`)
	stringUnescaper  = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// applyKeyHeader sets the key of request from an Idempotency-Key header. The
// header's specification makes it a quoted string; most clients omit the quotes.
func applyKeyHeader(request *sunreachv1.WriteRequest, header string) *protocol.Error {
	key := header
	if strings.HasPrefix(header, `"`) {
		if !structuredString.MatchString(header) {
			return protocol.NewErrorf(command.CodeInvalidArgument,
				`the Idempotency-Key header %.128q is not one RFC 8941 string: it must end at its closing quote, and may escape only \" and \\`, header)
		}
		key = stringUnescaper.Replace(header[1 : len(header)-1])
	}
	if request.GetIdempotencyKey() != "" && request.GetIdempotencyKey() != key {
		return protocol.NewErrorf(command.CodeInvalidArgument,
			"idempotency_key=%.128q differs from the Idempotency-Key header %.128q", request.GetIdempotencyKey(), key)
	}
	request.IdempotencyKey = key
	return nil
}
