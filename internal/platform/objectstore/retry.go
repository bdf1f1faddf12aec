package objectstore

import (
	"context"
	"errors"
	"time"
)

const retryDelay = 500 * time.Millisecond

// transientError is a failure that the same request may not have again.
type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }

// IsTransient reports whether err is a timeout, a failed connection or an overloaded server.
func IsTransient(err error) bool { return errors.As(err, new(transientError)) }

type retryingStore struct {
	Store
	timeout     time.Duration
	shouldRetry func(error) bool
}

// WithRetries returns a Store that repeats a failed Put, Get or List while shouldRetry accepts its error, until timeout has passed since the first failure.
func WithRetries(store Store, timeout time.Duration, shouldRetry func(error) bool) Store {
	return retryingStore{store, timeout, shouldRetry}
}

func (s retryingStore) repeatRequest(ctx context.Context, send func() error) error {
	err := send()
	for deadline := time.Now().Add(s.timeout); err != nil && ctx.Err() == nil && time.Now().Before(deadline) && s.shouldRetry(err); err = send() {
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryDelay):
		}
	}
	return err
}

func (s retryingStore) Put(ctx context.Context, name string, data []byte) error {
	return s.repeatRequest(ctx, func() error { return s.Store.Put(ctx, name, data) })
}

func (s retryingStore) Get(ctx context.Context, name string) (data []byte, err error) {
	err = s.repeatRequest(ctx, func() (err error) {
		data, err = s.Store.Get(ctx, name)
		return err
	})
	return data, err
}

func (s retryingStore) List(ctx context.Context, directory, startAfter string) (names []string, err error) {
	err = s.repeatRequest(ctx, func() (err error) {
		names, err = s.Store.List(ctx, directory, startAfter)
		return err
	})
	return names, err
}
