package server

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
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
func (s *Server) applyKeyHeader(ctx context.Context, request *sunreachv1.WriteRequest, header string) (context.Context, *protocol.Error) {
	// The first release removed only the quotes.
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
	var failure *protocol.Error
	switch bodyKey := request.GetIdempotencyKey(); {
	case bodyKey == "" && key != escapedKey:
		request.IdempotencyKey, failure = s.selectKeySpelling(ctx, request.GetPlayer(), key, escapedKey)
	case bodyKey == "" || bodyKey == key:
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
	return ctx, failure
}

// selectKeySpelling returns the spelling of a header's key that already has a record, or else the one that
// the binaries of the cluster version record. From format.Version3 the shard looks for both; see command.NewVariantKeyID.
func (s *Server) selectKeySpelling(ctx context.Context, playerName, key, escapedKey string) (string, *protocol.Error) {
	world := s.config.Backend.GetWorld()
	player, err := topology.PlayerID{}, error(nil)
	if playerName != "" {
		player, err = world.Regions.ParsePlayer(playerName)
	}
	principal := auth.FromContext(ctx)
	// The translator reports an invalid player or key.
	if world.GetClusterVersion() >= format.Version3 || err != nil || len(escapedKey) > command.MaxKeySizeBytes || checkValidity(principal) != nil {
		return key, nil
	}
	spellings := [...]string{key, escapedKey}
	if world.GetClusterVersion() == format.Version1 {
		spellings = [...]string{escapedKey, key}
	}
	for _, spelling := range spellings {
		query := newStatusQuery(principal, world.Regions.FormatPlayer(player), spelling)
		if isRecorded, refusal := s.isKeyRecorded(ctx, world.GetShardMap().GetPlayerShard(player), query); isRecorded || refusal != nil {
			return spelling, refusal
		}
	}
	return spellings[0], nil
}
