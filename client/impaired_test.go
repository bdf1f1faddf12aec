package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestImpairedNodeIsAvoidedUntilItRecovers(t *testing.T) {
	var isImpaired atomic.Bool
	var messageCount atomic.Int64
	world := servertest.Start(t, servertest.Options{NodeCount: 3, Script: servertest.AnswerOK, Configure: func(config *server.Config) {
		if config.Node == 2 {
			config.IsImpaired = func() bool {
				messageCount.Add(1)
				return isImpaired.Load()
			}
		}
	}})
	connected := connect(t, world, client.Options{})
	// Any node can serve a request of another region.
	countFirstAttempts := func() (count int) {
		for account := range 60 {
			call := &client.Call{Write: servertest.NewTransfer(fmt.Sprint("oceania:", account), "")}
			if <-startCall(connected, call); call.FirstNode == 2 {
				count++
			}
		}
		return count
	}
	servertest.WaitUntil(t, "node 2 gets requests", func() bool { return countFirstAttempts() > 0 })
	isImpaired.Store(true)
	servertest.WaitUntil(t, "no request goes to node 2", func() bool { return countFirstAttempts() == 0 })
	// The verdict outlasts a suspicion's second without any request to the node.
	for expected := messageCount.Load() + 15; messageCount.Load() < expected; time.Sleep(20 * time.Millisecond) {
		if count := countFirstAttempts(); count > 0 {
			t.Fatalf("%d requests went to the impaired node; expected none", count)
		}
	}
	isImpaired.Store(false)
	servertest.WaitUntil(t, "node 2 gets requests again", func() bool { return countFirstAttempts() > 0 })
}
