package server

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/protobuf/proto"
)

// The gateway has one parser per process.
func init() { runtime.SetQueryParameterParser(&strictQueryParser{})(nil) }

// strictQueryParser rejects unknown query parameters. The default parser
// ignores them, so a misspelled filter would silently widen a search.
type strictQueryParser struct{ runtime.DefaultQueryParser }

func (p *strictQueryParser) Parse(message proto.Message, values url.Values, filter *utilities.DoubleArray) error {
	fields := message.ProtoReflect().Descriptor().Fields()
	for parameter := range values {
		if name, _, _ := strings.Cut(parameter, "."); fields.ByTextName(name) == nil && fields.ByJSONName(name) == nil {
			return fmt.Errorf("query parameter %.64q is unknown", parameter)
		}
	}
	return p.DefaultQueryParser.Parse(message, values, filter)
}
