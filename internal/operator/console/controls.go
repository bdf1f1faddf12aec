package console

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/operator/control"
)

// executionTimeout allows for several regions that do not answer.
const executionTimeout = time.Minute

// submission is the body of api/key and api/write.
type submission struct {
	Request json.RawMessage `json:"request"`
	// Key is, for api/key, that of the write that the operator retries, if any.
	Key         string   `json:"key"`
	EarlierKeys []string `json:"earlier_keys"`
}

// writeResult is the response of api/write.
type writeResult struct {
	Response json.RawMessage `json:"response"`
	Warning  string          `json:"warning,omitempty"`
	// UndecidedRegions maps each of the submission's keys that may still undo a later action to the regions in which it may.
	UndecidedRegions map[string][]string `json:"undecided_regions"`
}

func decodeWrite(r *http.Request) (control.Write, error) {
	var body submission
	if err := decodeJSON(r, &body); err != nil {
		return control.Write{}, err
	}
	write := control.Write{Request: &sunreachv1.WriteRequest{}, Key: body.Key, EarlierKeys: body.EarlierKeys}
	return write, decodeMessage(body.Request, write.Request)
}

// connectRegions returns a connection that sends the token in the metadata of each call's context.
func (c *console) connectRegions(node *upstream) *control.Connection {
	anonymous := *c.Profile
	anonymous.Addresses = c.listAddresses(node.region)
	return &control.Connection{Admin: c.admin, Profile: &anonymous, World: node.world}
}

// chooseKey returns the key of a switch, freeze, pause or reschedule. A retry keeps its key if that has a
// control_version. Otherwise it is a new action, because a recorded result says nothing of the present.
func (c *console) chooseKey(r *http.Request, node *upstream) (any, error) {
	write, err := decodeWrite(r)
	if err != nil || control.HasVersion(write.Key) {
		return write.Key, err
	}
	return control.NewExecutor(c.connectRegions(node)).ChooseKey(r.Context(), write.Request, write.EarlierKeys), nil
}

func (c *console) executeWrite(r *http.Request, node *upstream) (any, error) {
	write, err := decodeWrite(r)
	if err != nil {
		return nil, err
	}
	if write.Key == "" {
		return nil, status.Error(codes.InvalidArgument, "key must not be empty")
	}
	// A control reaches every region even if the operator closes the tab.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), executionTimeout)
	defer cancel()
	result, err := control.NewExecutor(c.connectRegions(node)).Execute(ctx, write)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "key=%q: %v", write.Key, err)
	}
	if failure := result.Response.GetError(); failure.GetCode() == "permission_denied" {
		return nil, status.Errorf(codes.PermissionDenied, "%s: %s", failure.GetCode(), failure.GetMessage())
	}
	encoded := writeResult{Warning: result.Warning, UndecidedRegions: map[string][]string{}}
	maps.Copy(encoded.UndecidedRegions, result.UndecidedEarlierKeys)
	if len(result.UndecidedRegions) > 0 {
		encoded.UndecidedRegions[write.Key] = result.UndecidedRegions
	}
	encoded.Response, err = encodeMessage(result.Response)
	return encoded, err
}

func (c *console) readSwitches(r *http.Request, node *upstream) (any, error) {
	switches, err := c.connectRegions(node).ReadSwitches(r.Context())
	if err != nil {
		return nil, err
	}
	return encodeMessage(switches)
}

func (c *console) findDrop(r *http.Request, node *upstream) (any, error) {
	text := r.URL.Query().Get("drop_id")
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "drop_id=%q must be an unsigned 64-bit integer", text)
	}
	drop, err := c.connectRegions(node).FindDrop(r.Context(), id)
	if err != nil {
		return nil, err
	}
	return encodeMessage(drop)
}
