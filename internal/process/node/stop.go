package node

import (
	"context"
	"log/slog"
	"time"
)

// stopTimeout leaves the rest of 2 s to the exit of the process.
const stopTimeout = 1800 * time.Millisecond

// runWithStopTimeout returns the result of run, or nil if that is still running stopTimeout after ctx is done.
// It may be loading a large state, or waiting for a stalled disk. Nothing on the disk depends on an orderly stop.
func runWithStopTimeout(ctx context.Context, logger *slog.Logger, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(stopTimeout):
		logger.Warn("stopping without waiting for background work", "timeout", stopTimeout.String())
		return nil
	}
}
