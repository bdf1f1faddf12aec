package node

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestStopWaitsForRunUntilItsTimeout(t *testing.T) {
	t.Parallel()
	const signalDelay = time.Minute
	for _, test := range []struct {
		runDuration, expectedDuration time.Duration
		expectedError                 error
	}{
		{time.Second, time.Second, syscall.EIO},
		{signalDelay + time.Second, signalDelay + time.Second, syscall.EIO},
		{time.Hour, signalDelay + stopTimeout, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), signalDelay)
			defer cancel()
			startedAt := time.Now()
			err := runWithStopTimeout(ctx, slog.New(slog.DiscardHandler), func() error {
				time.Sleep(test.runDuration)
				return syscall.EIO
			})
			if duration := time.Since(startedAt); duration != test.expectedDuration || !errors.Is(err, test.expectedError) {
				t.Errorf("%+v: returned after %v of simulated time with error=%v", test, duration, err)
			}
			time.Sleep(test.runDuration)
		})
	}
}
