package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/sulvane/sunreach/api"
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/jsoninput"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// httpRoute is what the OpenAPI document says about a route. The generated
// handlers parse the body before they name their RPC, and ignore any query
// parameter that they do not expect.
type httpRoute struct {
	fullMethod string
	// queryParameters has each name as in the schema, and in camel case.
	queryParameters []string
	requestFields   protoreflect.FieldDescriptors
}

// getHTTPRoutes is keyed by method and pattern, such as "GET /v1/players/{player=*}".
var getHTTPRoutes = sync.OnceValue(func() map[string]httpRoute {
	var document struct {
		Paths map[string]map[string]struct {
			OperationID string
			Parameters  []struct{ Name, In string }
		}
	}
	if err := json.Unmarshal([]byte(api.OpenAPIDocument), &document); err != nil {
		panic(fmt.Sprintf("the embedded OpenAPI document is invalid: %v", err))
	}
	routes := map[string]httpRoute{}
	for path, operations := range document.Paths {
		for method, operation := range operations {
			route := httpRoute{fullMethod: "/sunreach.v1." + strings.Replace(operation.OperationID, "_", "/", 1)}
			rpc, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(route.fullMethod[1:], "/", ".")))
			if err != nil {
				panic(fmt.Sprintf("the embedded OpenAPI document has operationId=%q, which is not in the schema: %v", operation.OperationID, err))
			}
			route.requestFields = rpc.(protoreflect.MethodDescriptor).Input().Fields()
			for _, parameter := range operation.Parameters {
				if parameter.In == "query" {
					route.queryParameters = append(route.queryParameters, parameter.Name, convertToCamelCase(parameter.Name))
				}
			}
			routes[strings.ToUpper(method)+" "+strings.ReplaceAll(path, "}", "=*}")] = route
		}
	}
	return routes
})

func convertToCamelCase(name string) string {
	words := strings.Split(name, "_")
	for index, word := range words[1:] {
		words[index+1] = strings.ToUpper(word[:1]) + word[1:]
	}
	return strings.Join(words, "")
}

// guardRoute is a runtime.Middleware that admits the caller, and checks the
// parameters, before the body is read.
func (s *Server) guardRoute(next runtime.HandlerFunc) runtime.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, pathParameters map[string]string) {
		pattern, _ := runtime.HTTPPattern(r.Context())
		route := getHTTPRoutes()[r.Method+" "+pattern.String()]
		reservation, err := s.admitCall(r.Context(), route.fullMethod)
		if err != nil {
			rejectRequest(w, r, err)
			return
		}
		defer reservation.Release()
		if err := route.checkParameters(r); err != nil && route.fullMethod == sunreachv1.EconomyService_Write_FullMethodName {
			r = r.WithContext(withEnvelopeFailure(r.Context(), err.Error()))
			// The gateway would drop such a header too, and log an error for each.
			r.Header[http.CanonicalHeaderKey(idempotencyKeyHeader)] = slices.DeleteFunc(r.Header.Values(idempotencyKeyHeader), hasNonPrintableASCII)
		} else if err != nil {
			rejectRequest(w, r, protocol.NewErrorf(command.CodeInvalidArgument, "%v", err))
			return
		}
		if err := route.normalizeParameters(r, pathParameters); err != nil {
			rejectRequest(w, r, err)
			return
		}
		if r.Method == http.MethodGet {
			next(w, r, pathParameters)
			return
		}
		// Every POST that a read-only token may send is a stream.
		err = s.runWithMessage(r.Context(), limits.StreamBytes, func(ctx context.Context) error {
			return s.runWithBody(r.WithContext(ctx), func(r *http.Request) { next(w, r, pathParameters) })
		})
		if err != nil {
			rejectRequest(w, r, err)
		}
	}
}

// checkParameters rejects the parts of a request that the gateway would drop silently.
func (route httpRoute) checkParameters(r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("the query string is malformed: %w", err)
	}
	for parameter := range query {
		switch isKnown := slices.Contains(route.queryParameters, parameter); {
		case !isKnown && r.Method == http.MethodPost:
			return fmt.Errorf("query parameter %.64q is unknown; a POST has its fields in the body", parameter)
		case !isKnown:
			return fmt.Errorf("query parameter %.64q is unknown", parameter)
		}
	}
	if r.Method == http.MethodGet && r.ContentLength != 0 {
		return fmt.Errorf("GET %.200q has a body; its fields belong in the query string", r.URL.Path)
	}
	for _, key := range r.Header.Values(idempotencyKeyHeader) {
		if hasNonPrintableASCII(key) {
			return fmt.Errorf("the Idempotency-Key header %.128q is not printable ASCII; put such a key in the body", key)
		}
	}
	return nil
}

// normalizeParameters checks the parameters' values. It rewrites those of the path, whose leading zero the gateway would take for an octal prefix.
func (route httpRoute) normalizeParameters(r *http.Request, pathParameters map[string]string) (err error) {
	for name, text := range pathParameters {
		if pathParameters[name], err = jsoninput.NormalizeParameter(route.requestFields.ByTextName(name), text); err != nil {
			return err
		}
	}
	if r.Method != http.MethodGet || r.URL.RawQuery == "" {
		return nil
	}
	// The gateway reuses the form, and checkParameters has found it well-formed and its names known.
	_ = r.ParseForm()
	for name, texts := range r.Form {
		field := cmp.Or(route.requestFields.ByTextName(name), route.requestFields.ByJSONName(name))
		for _, text := range texts {
			if _, err := jsoninput.NormalizeParameter(field, text); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasNonPrintableASCII(text string) bool {
	return strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' })
}
