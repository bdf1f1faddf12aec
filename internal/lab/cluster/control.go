package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const maxFaultSizeBytes = 4096

func getControlSocketPath(directory string) string { return filepath.Join(directory, "fault.sock") }

// ServeFaults accepts faults from a FaultClient until Close. It listens on a
// Unix socket in the world directory, so only that directory's owner can connect.
func (c *Cluster) ServeFaults() error {
	path := getControlSocketPath(c.config.Directory)
	// The port locks show that no other process runs this world.
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	c.faultServer = &http.Server{Handler: http.HandlerFunc(c.handleFault), ReadHeaderTimeout: time.Minute}
	go func() { _ = c.faultServer.Serve(listener) }() // Serve returns when Close closes the listener.
	return nil
}

func (c *Cluster) handleFault(response http.ResponseWriter, request *http.Request) {
	var fault Fault
	decoder := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxFaultSizeBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&fault)
	if err == nil {
		err = c.InjectFault(request.Context(), fault)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
	}
}

// FaultClient injects faults into the world that `sunreach dev` runs in Directory.
type FaultClient struct {
	Directory string
}

// InjectFault applies fault and waits until it has taken effect.
func (c FaultClient) InjectFault(ctx context.Context, fault Fault) error {
	body, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://dev/v1/faults", bytes.NewReader(body))
	if err != nil {
		return err
	}
	socket := &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", getControlSocketPath(c.Directory))
		},
	}
	response, err := socket.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("`sunreach dev` is not running in directory %q: %w", c.Directory, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	message, err := io.ReadAll(response.Body)
	return errors.Join(errors.New(strings.TrimSpace(string(message))), err)
}
