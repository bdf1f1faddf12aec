package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// libraryCommands has each library's interpreter, and its driver in the output of build-clients.sh.
var libraryCommands = map[string][2]string{"typescript": {"node", "typescript/driver.js"}, "csharp": {"dotnet", "csharp/Driver.dll"}}

// libraryMethods has the RPC of each field of ReadRequest that is also sent through a library.
var libraryMethods = map[protoreflect.Name]struct {
	name        string
	resultField protoreflect.Name
}{
	"get_player": {"GetPlayer", "player"}, "get_listing": {"GetListing", "listing"}, "get_drop": {"GetDrop", "drop"},
	"get_trade": {"GetTrade", "trade"}, "search_listings": {"SearchListings", "listing_page"},
	"get_order": {"GetOrder", "order"}, "get_order_book": {"GetOrderBook", "order_book"},
}

// libraryReply ends a call, unless its outcome is unspecified: then it is a batch of a stream.
type libraryReply struct {
	outcome       sunreachv1.Outcome
	code, payload string
}

// library is one client in a process of its own, which speaks the protocol of internal/lab/conformance.
type library struct {
	name    string
	process *exec.Cmd
	input   io.WriteCloser
	lastID  atomic.Int64
	// receivers maps a call's ID to its func(libraryReply).
	receivers sync.Map
	exited    chan struct{}
}

func startLibrary(name, directory, token string, nodes []endpoint) (_ *library, err error) {
	arguments := []string{filepath.Join(directory, libraryCommands[name][1]), token}
	for _, node := range nodes {
		arguments = append(arguments, "http://"+node.HTTPAddress)
	}
	l := &library{name: name, process: exec.Command(libraryCommands[name][0], arguments...), exited: make(chan struct{})}
	l.process.Stderr = os.Stderr
	if l.input, err = l.process.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := l.process.StdoutPipe()
	if err == nil {
		err = l.process.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the %s client: %w", name, err)
	}
	go l.receiveReplies(output)
	return l, nil
}

func (l *library) receiveReplies(output io.Reader) {
	defer close(l.exited)
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		fields := strings.SplitN(lines.Text(), "\t", 6)
		if receive, exists := l.receivers.Load(fields[0]); exists {
			outcome, _ := strconv.Atoi(fields[1])
			receive.(func(libraryReply))(libraryReply{sunreachv1.Outcome(outcome), fields[2], fields[5]})
		}
	}
}

// close returns an error if the process has crashed.
func (l *library) close() error {
	_ = l.input.Close()
	<-l.exited
	if err := l.process.Wait(); err != nil {
		return fmt.Errorf("the %s client: %w", l.name, err)
	}
	return nil
}

// call runs method in a new session. If ctx ends first, it cancels the call and returns the library's verdict on that.
func (l *library) call(ctx context.Context, method string, request proto.Message, timeout time.Duration, onBatch func(payload string)) libraryReply {
	id, replies := fmt.Sprint(l.lastID.Add(1)), make(chan libraryReply, 1)
	l.receivers.Store(id, func(reply libraryReply) {
		if reply.outcome == sunreachv1.Outcome_OUTCOME_UNSPECIFIED && onBatch != nil {
			onBatch(reply.payload)
		} else {
			replies <- reply
		}
	})
	defer l.receivers.Delete(id)
	sendCommand := func(method string, payload []byte) {
		_, _ = fmt.Fprintf(l.input, "%s\t%s\t%s\t%d\t%t\t%s\n", id, method, id, timeout.Milliseconds(), method == "Cancel", payload) // close reports a crash.
	}
	payload, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request) // The workload has only valid UTF-8.
	sendCommand(method, payload)
	defer context.AfterFunc(ctx, func() { sendCommand("Cancel", nil) })()
	select {
	case reply := <-replies:
		return reply
	case <-l.exited:
		return libraryReply{outcome: outcomeUnknown}
	}
}

func parsePayload(payload string, message proto.Message) {
	if err := protojson.Unmarshal([]byte(payload), message); err != nil {
		panic(fmt.Sprintf("a library returned %q, which is no %T: %v", payload, message, err))
	}
}

// sendWrite returns only the outcome and the code of a failure; see attempt.isPartial.
func (l *library) sendWrite(ctx context.Context, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	reply, response := l.call(ctx, "Write", request, libraryTimeout, nil), &sunreachv1.WriteResponse{}
	if reply.outcome != outcomeOK {
		return &sunreachv1.WriteResponse{Outcome: reply.outcome, Error: &sunreachv1.Error{Code: reply.code, Message: reply.payload}}
	}
	parsePayload(reply.payload, response)
	return response
}

// sendTimedRead is sendRead with its times and route.
func (l *library) sendTimedRead(ctx context.Context, request *sunreachv1.ReadRequest) *read {
	result := &read{start: getTime(), route: l.name, request: request}
	result.response = l.sendRead(ctx, request)
	result.end = getTime()
	return result
}

// sendRead returns nil for a query that is not in libraryMethods.
func (l *library) sendRead(ctx context.Context, request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
	query := request.ProtoReflect().WhichOneof(request.ProtoReflect().Descriptor().Oneofs().ByName("query"))
	method, exists := libraryMethods[query.Name()]
	if !exists {
		return nil
	}
	reply := l.call(ctx, method.name, request.ProtoReflect().Get(query).Message().Interface(), libraryTimeout, nil)
	if reply.outcome != outcomeOK {
		return &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: reply.code, Message: reply.payload}}
	}
	response := &sunreachv1.ReadResponse{}
	result := response.ProtoReflect().Mutable(response.ProtoReflect().Descriptor().Fields().ByName(method.resultField)).Message().Interface()
	parsePayload(reply.payload, result)
	if withToken, hasToken := result.(interface{ GetConsistencyToken() string }); hasToken {
		response.ConsistencyToken = withToken.GetConsistencyToken()
	}
	return response
}
