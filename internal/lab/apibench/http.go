package apibench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sulvane/sunreach/api"
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// getPathTemplates returns the path of each RPC in the OpenAPI document, by method name.
var getPathTemplates = sync.OnceValues(func() (map[string]string, error) {
	var document struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	err := json.Unmarshal([]byte(api.OpenAPIDocument), &document)
	templates := map[string]string{}
	for template, operations := range document.Paths {
		for _, operation := range operations {
			_, name, _ := strings.Cut(operation.OperationID, "_")
			templates[name] = template
		}
	}
	return templates, err
})

// httpDriver sends HTTP/JSON requests, over TLS if the client options have it.
type httpDriver struct {
	client         *http.Client
	baseURL, token string
}

func newHTTPDriver(address string, options client.Options) *httpDriver {
	transport := &http.Transport{TLSClientConfig: options.TLS, MaxIdleConnsPerHost: concurrency * batchedFactor}
	baseURL := "https://" + address
	if options.TLS == nil {
		baseURL = "http://" + address
	}
	return &httpDriver{client: &http.Client{Transport: transport}, baseURL: baseURL, token: options.Token}
}

func (h *httpDriver) send(ctx context.Context, request proto.Message) error {
	method, input := findMethod(request)
	templates, err := getPathTemplates()
	verb, path, body := http.MethodGet, templates[method.name], []byte(nil)
	if input != request {
		path = expandPath(path, input)
	} else if verb = http.MethodPost; err == nil {
		body, err = protojson.Marshal(input)
	}
	httpRequest, requestError := http.NewRequestWithContext(ctx, verb, h.baseURL+path, bytes.NewReader(body))
	if err := errors.Join(err, requestError); err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+h.token)
	response, err := h.client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		// Every failure has the form of a WriteResponse.
		if failure := new(sunreachv1.WriteResponse); err == nil && protojson.Unmarshal(body, failure) == nil {
			err = checkResponse(failure)
		}
		return errors.Join(err, fmt.Errorf("%s %s: %s: %s", verb, path, response.Status, body))
	}
	return protojson.Unmarshal(body, method.output.New().Interface())
}

// expandPath puts the fields of input into template, and the rest into a query string.
func expandPath(template string, input proto.Message) string {
	query := url.Values{}
	input.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		name := string(field.Name())
		switch placeholder := "{" + name + "}"; {
		case strings.Contains(template, placeholder):
			template = strings.Replace(template, placeholder, url.PathEscape(value.String()), 1)
		case field.IsList():
			for index := range value.List().Len() {
				query.Add(name, value.List().Get(index).String())
			}
		default:
			query.Add(name, value.String())
		}
		return true
	})
	return template + "?" + query.Encode()
}

// typeScriptDriver is a Node.js process that runs jobs through the TypeScript
// client, over plaintext on loopback.
type typeScriptDriver struct {
	command         *exec.Cmd
	jobs            io.WriteCloser
	results         *json.Decoder
	endpoint, token string
}

func startTypeScriptDriver(ctx context.Context, path, address, token string) (*typeScriptDriver, error) {
	command := exec.CommandContext(ctx, "node", path)
	command.Stderr = os.Stderr
	jobs, inputError := command.StdinPipe()
	results, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		return nil, fmt.Errorf("start the TypeScript driver: %w", err)
	}
	return &typeScriptDriver{command, jobs, json.NewDecoder(results), "http://" + address, token}, nil
}

func (t *typeScriptDriver) run(_ context.Context, requests []proto.Message, workerCount int) (result measurement, err error) {
	method, _ := findMethod(requests[0])
	inputs := make([]json.RawMessage, len(requests))
	for index, request := range requests {
		_, input := findMethod(request)
		if inputs[index], err = protojson.Marshal(input); err != nil {
			return result, err
		}
	}
	job := map[string]any{"endpoint": t.endpoint, "token": t.token, "method": method.name, "concurrency": workerCount, "requests": inputs}
	if err = json.NewEncoder(t.jobs).Encode(job); err == nil {
		err = t.results.Decode(&result)
	}
	return result, err
}

func (t *typeScriptDriver) close() error { return errors.Join(t.jobs.Close(), t.command.Wait()) }
