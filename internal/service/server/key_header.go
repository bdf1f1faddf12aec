package server

import (
	"context"
	"fmt"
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

// applyKeyHeader sets the key of request from an Idempotency-Key header, and returns the context of its write.
// The header's specification makes it a quoted string; most clients omit the quotes.
func applyKeyHeader(ctx context.Context, request *sunreachv1.WriteRequest, header string) (context.Context, *protocol.Error) {
	// The first release removed only the quotes. The shard looks for that spelling too; see command.NewVariantKeyID.
	key, escapedKey := header, header
	if len(header) >= 2 && strings.HasPrefix(header, `"`) && strings.HasSuffix(header, `"`) {
		key, escapedKey = header[1:len(header)-1], header[1:len(header)-1]
	}
	var problem string
	if structuredString.MatchString(header) {
		key = stringUnescaper.Replace(escapedKey)
	} else if strings.HasPrefix(header, `"`) {
		problem = fmt.Sprintf(`the Idempotency-Key header %.128q is not one RFC 8941 string: it must end at its closing quote, and may escape only \" and \\`, header)
	}
	switch bodyKey := request.GetIdempotencyKey(); bodyKey {
	case "", key:
		request.IdempotencyKey = key
	default:
		if problem == "" {
			problem = fmt.Sprintf("idempotency_key=%.128q differs from the Idempotency-Key header %.128q", bodyKey, key)
		}
		if bodyKey != escapedKey {
			return ctx, protocol.NewErrorf(command.CodeInvalidArgument, "%s", problem)
		}
	}
	if problem != "" {
		ctx = withEnvelopeFailure(ctx, problem)
	}
	return ctx, nil
}
