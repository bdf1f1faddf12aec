package client

import (
	"context"
	"testing"
	"time"
)

func TestCloseRunsPendingTimersAndRefusesNewOnes(t *testing.T) {
	closing := new(Client)
	closing.lifetime, closing.cancel = context.WithCancel(t.Context())
	runCount := 0
	countRun := func() { runCount++ }
	closing.startTimer(time.Hour, countRun)
	closing.Close()
	if isStarted := closing.startTimer(0, countRun); isStarted || runCount != 1 {
		t.Errorf("isStarted=%t and runCount=%d after Close, expected false and 1", isStarted, runCount)
	}
}
