package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// callbackDuration keeps a callback running while a Close that does not wait for it returns.
const callbackDuration = 100 * time.Millisecond

func TestCloseWaitsForCallsBetweenAttempts(t *testing.T) {
	for _, code := range []command.Code{command.CodeRegionUnreachable, command.CodeOverloaded} {
		t.Run(code.String(), func(t *testing.T) {
			const callCount = 100
			var attemptCount, doneCount atomic.Int64
			world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerCode(code)})
			connected := connect(t, world, client.Options{OnAttempt: func(*client.Call, client.Attempt) { attemptCount.Add(1) }})
			for range callCount {
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) { doneCount.Add(1) }})
			}
			servertest.WaitUntil(t, "the calls have been refused", func() bool { return attemptCount.Load() >= callCount })
			if connected.Close(); doneCount.Load() != callCount {
				t.Errorf("doneCount=%d after Close, expected %d", doneCount.Load(), callCount)
			}
		})
	}
}

func TestCloseWaitsForCallWithoutStream(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	connected := connect(t, world, client.Options{})
	world.Nodes[0].Kill()
	servertest.WaitUntil(t, "the client has no stream", func() bool {
		call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Timeout: 50 * time.Millisecond}
		<-startCall(connected, call)
		return call.AttemptCount == 0
	})
	var isDone atomic.Bool
	connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) {
		time.Sleep(callbackDuration)
		isDone.Store(true)
	}})
	if connected.Close(); !isDone.Load() {
		t.Error("Close returned before Done")
	}
}

func TestCloseWaitsForCallbackOfTimedOutCall(t *testing.T) {
	script, _ := holdCalls(0)
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1, Script: script}), client.Options{})
	var isDone atomic.Bool
	started := make(chan struct{})
	connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Timeout: time.Millisecond, Done: func(*client.Call) {
		close(started)
		time.Sleep(callbackDuration)
		isDone.Store(true)
	}})
	<-started
	if connected.Close(); !isDone.Load() {
		t.Error("Close returned before Done")
	}
}

func TestCloseReturnsInACallback(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for _, usesOnAttempt := range []bool{false, true} {
		var connected *client.Client
		var isDone atomic.Bool
		var options client.Options
		if usesOnAttempt {
			options.OnAttempt = func(*client.Call, client.Attempt) { connected.Close() }
		}
		options.Addresses, options.Token = []string{world.Nodes[0].GRPCAddress}, world.Token
		connected, err := client.Connect(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) {
			connected.Close()
			isDone.Store(true)
		}})
		servertest.WaitUntil(t, "Close has returned", isDone.Load)
		connected.Close()
	}
}
