package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

const (
	maxRoundCount       = 64
	maxValueSizeBytes   = 1 << 30
	maxFailureSizeBytes = 64 << 10
)

// round collects one value from each part.
type round struct {
	values       [][]byte
	arrivedCount int
	complete     chan struct{}
}

// coordinator is part 0's server. It has no authentication, so it belongs on a private network.
type coordinator struct {
	partCount int
	server    *http.Server
	abort     context.CancelCauseFunc
	// histories passes each uploaded history to receiveHistories.
	histories chan upload

	mutex  sync.Mutex
	rounds map[int]*round
}

// upload is a part's history. The receiver closes consumed after it has read the file.
type upload struct {
	file     *os.File
	consumed chan struct{}
}

// partHandler serves a request of the part with the given index.
type partHandler func(response http.ResponseWriter, request *http.Request, partIndex int) error

func startCoordinator(ctx context.Context, address string, partCount int) (context.Context, *coordinator, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	c := &coordinator{partCount: partCount, histories: make(chan upload), rounds: map[int]*round{}}
	ctx, c.abort = context.WithCancelCause(ctx)
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/time", func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, time.Now().UnixNano())
	})
	routes.Handle("POST /v1/rounds/{round}", c.newHandler(c.handleRound))
	routes.Handle("POST /v1/collections/{round}", c.newHandler(c.handleCollection))
	routes.Handle("POST /v1/history", c.newHandler(c.handleHistory))
	routes.Handle("POST /v1/failure", c.newHandler(c.handleFailure))
	c.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { c.abort(c.server.Serve(listener)) }()
	return ctx, c, nil
}

func (c *coordinator) newHandler(handle partHandler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		partIndex, err := strconv.Atoi(query.Get("part_index"))
		if err != nil || partIndex < 1 || partIndex >= c.partCount || query.Get("part_count") != strconv.Itoa(c.partCount) {
			err = fmt.Errorf("part_index=%q and part_count=%q do not name another of %d parts",
				query.Get("part_index"), query.Get("part_count"), c.partCount)
		} else {
			err = handle(response, request, partIndex)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusConflict)
		}
	}
}

func (c *coordinator) handleRound(response http.ResponseWriter, request *http.Request, partIndex int) error {
	values, err := c.joinRound(response, request, partIndex)
	if err != nil {
		return err
	}
	return gob.NewEncoder(response).Encode(values)
}

func (c *coordinator) handleCollection(response http.ResponseWriter, request *http.Request, partIndex int) error {
	_, err := c.joinRound(response, request, partIndex)
	return err
}

func (c *coordinator) joinRound(response http.ResponseWriter, request *http.Request, partIndex int) ([][]byte, error) {
	number, err := strconv.Atoi(request.PathValue("round"))
	if err != nil || number < 1 || number > maxRoundCount {
		return nil, fmt.Errorf("round=%q must be between 1 and %d", request.PathValue("round"), maxRoundCount)
	}
	value, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxValueSizeBytes))
	if err != nil {
		return nil, err
	}
	return c.exchange(request.Context(), number, partIndex, value)
}

func (c *coordinator) exchange(ctx context.Context, number, partIndex int, value []byte) ([][]byte, error) {
	current, err := c.addValue(number, partIndex, value)
	if err != nil {
		return nil, err
	}
	select {
	case <-current.complete:
		return current.values, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *coordinator) addValue(number, partIndex int, value []byte) (*round, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.rounds[number]
	if current == nil {
		current = &round{values: make([][]byte, c.partCount), complete: make(chan struct{})}
		c.rounds[number] = current
	}
	if current.values[partIndex] != nil {
		return nil, fmt.Errorf("two processes have part_index=%d", partIndex)
	}
	current.values[partIndex] = value
	if current.arrivedCount++; current.arrivedCount == c.partCount {
		close(current.complete)
	}
	return current, nil
}

// handleHistory spools an upload, so that all parts send at once.
func (c *coordinator) handleHistory(_ http.ResponseWriter, request *http.Request, _ int) error {
	file, err := os.CreateTemp("", "sunreach-part-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.Copy(file, request.Body); err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	spooled := upload{file, make(chan struct{})}
	select {
	case c.histories <- spooled:
		<-spooled.consumed
		return nil
	case <-request.Context().Done():
		return context.Cause(request.Context())
	}
}

func (c *coordinator) receiveHistories(ctx context.Context, output io.Writer) error {
	for range c.partCount - 1 {
		select {
		case spooled := <-c.histories:
			_, err := io.Copy(output, spooled.file)
			close(spooled.consumed)
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (c *coordinator) handleFailure(_ http.ResponseWriter, request *http.Request, partIndex int) error {
	message, err := io.ReadAll(io.LimitReader(request.Body, maxFailureSizeBytes))
	c.abort(errors.Join(fmt.Errorf("part %d failed: %s", partIndex, message), err))
	return nil
}

// close answers the waiting parts with cause, and stops the server.
func (c *coordinator) close(ctx context.Context, cause error) {
	c.abort(cause)
	if c.server.Shutdown(ctx) != nil {
		_ = c.server.Close()
	}
}
