package node

import (
	"context"
	"testing"
	"time"
)

func TestPollingContinuesAfterAPanic(t *testing.T) {
	t.Parallel()
	pollCount, isRestarted := 0, make(chan struct{})
	defer startPolling(time.Millisecond, func(context.Context) {
		switch pollCount++; pollCount {
		case 1:
			panic("injected by the test")
		case 2:
			close(isRestarted)
		}
	})()
	select {
	case <-isRestarted:
	case <-time.After(time.Minute):
		t.Error("no poll has followed the panic")
	}
}
