package conformance

import (
	"bufio"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// command is one call of a client's API.
type command struct {
	id int
	// method is the name of an RPC, or Cancel, MergeToken (a consistency token) or
	// QueueToken (a bearer token, which the client gets once instead of its own).
	method string
	// session is empty for the session that the whole client shares.
	session string
	timeout time.Duration
	// isCancelled cancels the call with this id, before it starts unless method is Cancel.
	isCancelled bool
	request     proto.Message
	// argument replaces request for the methods that are not RPCs.
	argument string
}

// reply is the end of a call or, with OUTCOME_UNSPECIFIED, one batch of a stream.
type reply struct {
	outcome                 sunreachv1.Outcome
	code, key, sessionToken string
	// payload is the response as JSON, or an error's message.
	payload string
}

// driver creates one client that reaches the nodes through network, and returns
// the function that starts a command. The client ends with the test.
type driver func(t *testing.T, network *faultyNetwork, token string, deliverReply func(id int, result reply)) (sendCommand func(command))

// newProcessDriver runs a program with the token and the endpoints as further arguments.
// A command and a reply are each one line, with the ID and the other fields separated by tabs.
func newProcessDriver(program, path string, environment ...string) driver {
	return func(t *testing.T, network *faultyNetwork, token string, deliverReply func(int, reply)) func(command) {
		process := exec.Command(program, append([]string{path, token}, network.listEndpoints()...)...)
		process.Env, process.Stderr = append(process.Environ(), environment...), t.Output()
		input, err := process.StdinPipe()
		requireNoError(t, err)
		output, err := process.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, process.Start())
		var reader sync.WaitGroup
		reader.Go(func() {
			lines := bufio.NewScanner(output)
			lines.Buffer(nil, 64<<20)
			for lines.Scan() {
				var id, outcome int
				fields := strings.SplitN(lines.Text(), "\t", 6)
				if _, err := fmt.Sscan(lines.Text(), &id, &outcome); err != nil || len(fields) != 6 {
					t.Errorf("reply %q is malformed", lines.Text())
					continue
				}
				deliverReply(id, reply{sunreachv1.Outcome(outcome), fields[2], fields[3], fields[4], fields[5]})
			}
		})
		t.Cleanup(func() {
			_ = input.Close()
			defer time.AfterFunc(testTimeout, func() { _ = process.Process.Kill() }).Stop()
			reader.Wait()
			requireNoError(t, process.Wait())
		})
		return func(next command) {
			payload := []byte(next.argument)
			if next.request != nil {
				payload, _ = protojson.MarshalOptions{UseProtoNames: true}.Marshal(next.request) // The cases have only valid UTF-8.
			}
			fields := []string{strconv.Itoa(next.id), next.method, next.session, fmt.Sprint(next.timeout.Milliseconds()), fmt.Sprint(next.isCancelled), string(payload)}
			if _, err := fmt.Fprintln(input, strings.Join(fields, "\t")); err != nil {
				t.Errorf("send %s to the driver: %v", next.method, err)
			}
		}
	}
}
