// Package admin has the operator's procedures on a running world: status,
// topology changes and rolling restarts. It uses only the public API.
package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

const (
	requestTimeout = 5 * time.Second
	// lateAnswerTimeout is how long GetWorld waits for other nodes after the first answer.
	lateAnswerTimeout = time.Second
	pollInterval      = 100 * time.Millisecond
	progressInterval  = 5 * time.Second
)

// Client calls the AdminService of a world's nodes. It is safe for concurrent use.
type Client struct {
	profile     *profile.Profile
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

// NewClient returns a Client that connects on first use.
func NewClient(clientProfile *profile.Profile) *Client {
	return &Client{profile: clientProfile, connections: map[string]*grpc.ClientConn{}}
}

// Close closes all connections.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		_ = connection.Close()
	}
	clear(c.connections)
}

// GetService returns the AdminService of the node with the given gRPC address.
func (c *Client) GetService(address string) (sunreachv1.AdminServiceClient, error) {
	connection, err := c.GetConnection(address)
	if err != nil {
		return nil, err
	}
	return sunreachv1.NewAdminServiceClient(connection), nil
}

// GetConnection returns the channel to the node with the given gRPC address. The Client closes it.
func (c *Client) GetConnection(address string) (*grpc.ClientConn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection := c.connections[address]
	if connection == nil {
		var err error
		if connection, err = c.profile.Dial(address); err != nil {
			return nil, err
		}
		c.connections[address] = connection
	}
	// Callers poll restarting nodes, and gRPC's backoff grows to two minutes.
	if connection.GetState() == connectivity.TransientFailure {
		connection.ResetConnectBackoff()
	}
	return connection, nil
}

// callNodes calls each address concurrently, with requestTimeout.
func callNodes[Response any](ctx context.Context, c *Client, addresses []string,
	call func(context.Context, sunreachv1.AdminServiceClient) (Response, error),
) ([]Response, []error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	responses, errs := make([]Response, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			var service sunreachv1.AdminServiceClient
			if service, errs[index] = c.GetService(address); errs[index] == nil {
				responses[index], errs[index] = call(ctx, service)
			}
		})
	}
	calls.Wait()
	return responses, errs
}

// GetWorld returns the highest version of the topology among the profile's nodes.
// A version that may be unpublished counts only if no other node answers.
func (c *Client) GetWorld(ctx context.Context) (*topology.World, error) {
	world, _, err := c.queryWorld(ctx, c.profile.Addresses)
	return world, err
}

// GetPublishedWorld is GetWorld that returns an error instead of a version that may be unpublished.
func (c *Client) GetPublishedWorld(ctx context.Context) (*topology.World, error) {
	world, isPublished, err := c.queryWorld(ctx, c.profile.Addresses)
	if err == nil && !isPublished {
		return nil, fmt.Errorf("topology version %d may be unpublished: only node %s answered, which has joined no shard; start another node",
			world.Version, world.FindLatestSuccessor().Name)
	}
	return world, err
}

// isPublicationProven reports whether the copy of world at address proves its publication.
// The latest successor's copy does once a leader has replicated to that node.
func (c *Client) isPublicationProven(ctx context.Context, world *topology.World, address string) bool {
	successor := world.FindLatestSuccessor()
	if successor == nil || successor.GRPCAddress != address {
		return true
	}
	return c.collectReports(ctx, []topology.Node{*successor}, withoutTotals)[0].HasData()
}

// HasData reports whether the node has answered, and has applied an entry of a shard.
func (r *NodeReport) HasData() bool {
	return slices.ContainsFunc(r.Status.GetReplicas(), func(replica *sunreachv1.ReplicaStatus) bool { return replica.AppliedIndex > 0 })
}

func (c *Client) queryWorld(ctx context.Context, addresses []string) (newest *topology.World, isPublished bool, err error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	startLateAnswerTimeout := sync.OnceFunc(func() { time.AfterFunc(lateAnswerTimeout, cancel) })
	documents, errs := callNodes(callContext, c, addresses,
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (string, error) {
			document, err := service.GetWorld(ctx, &sunreachv1.GetWorldRequest{})
			if err == nil {
				startLateAnswerTimeout()
			}
			return document.GetWorldToml(), err
		})
	var unpublished *topology.World
	var clusterVersion format.Version
	for index, document := range documents {
		// Hundreds of nodes send the same large document.
		if errs[index] != nil || slices.Index(documents, document) < index {
			continue
		}
		var world *topology.World
		if world, errs[index] = topology.ParseWorld([]byte(document)); errs[index] != nil {
			continue
		}
		clusterVersion = max(clusterVersion, world.ClusterVersion)
		if !slices.Contains(documents[index+1:], document) && !c.isPublicationProven(ctx, world, addresses[index]) {
			unpublished = world
		} else if newest == nil || world.GetRank() > newest.GetRank() {
			newest = world
		}
	}
	if newest == nil && unpublished != nil {
		return unpublished, false, nil
	}
	if newest == nil {
		if index := slices.IndexFunc(errs, isTokenDenied); index >= 0 {
			return nil, false, fmt.Errorf("%s denied the token: %w", addresses[index], errs[index])
		}
		// A timeout takes precedence, because a repetition may succeed.
		index := max(0, slices.IndexFunc(errs, func(err error) bool { return status.Code(err) == codes.DeadlineExceeded }))
		return nil, false, fmt.Errorf("none of the %d addresses answered; %s: %w", len(errs), addresses[index], errs[index])
	}
	return newest.WithClusterVersion(clusterVersion), true, nil
}

func isTokenDenied(err error) bool {
	return status.Code(err) == codes.Unauthenticated || status.Code(err) == codes.PermissionDenied
}

// PublishWorld sends world to nodes. One node is enough for all that know it, because nodes spread the highest version.
func (c *Client) PublishWorld(ctx context.Context, world *topology.World, nodes []topology.Node) error {
	return c.PublishWorldWithCallback(ctx, world, nodes, func() {})
}

// PublishWorldWithCallback is PublishWorld that calls onAccepted once, as soon as a node has accepted world.
func (c *Client) PublishWorldWithCallback(ctx context.Context, world *topology.World, nodes []topology.Node, onAccepted func()) error {
	onAccepted = sync.OnceFunc(onAccepted)
	encoded, err := topology.EncodeWorld(world)
	if err != nil {
		return err
	}
	_, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.WorldDocument, error) {
			document, err := service.UpdateWorld(ctx, &sunreachv1.WorldDocument{WorldToml: string(encoded)})
			if err == nil {
				onAccepted()
			}
			return document, err
		})
	if !slices.Contains(errs, nil) {
		return fmt.Errorf("no node accepted topology version %d; %s: %w", world.Version, nodes[0].Name, errs[0])
	}
	return nil
}

// callFirstNode returns the response of the first of the profile's nodes that answers.
func callFirstNode[Response any](ctx context.Context, c *Client,
	call func(context.Context, sunreachv1.AdminServiceClient) (Response, error),
) (response Response, err error) {
	for address := range slices.Chunk(c.profile.Addresses, 1) {
		responses, errs := callNodes(ctx, c, address, call)
		if response, err = responses[0], errs[0]; err == nil {
			break
		}
	}
	return response, err
}

// GetCatalog returns a node's copy of the world's catalog.
func (c *Client) GetCatalog(ctx context.Context) (*catalog.Catalog, error) {
	return c.readCatalog(ctx, &sunreachv1.GetCatalogRequest{})
}

// GetCurrentCatalog is GetCatalog for a copy with every acknowledged update. Nodes of cluster version 3's release do not check that.
func (c *Client) GetCurrentCatalog(ctx context.Context) (*catalog.Catalog, error) {
	return c.readCatalog(ctx, &sunreachv1.GetCatalogRequest{RequireCurrent: true})
}

func (c *Client) readCatalog(ctx context.Context, request *sunreachv1.GetCatalogRequest) (*catalog.Catalog, error) {
	return callFirstNode(ctx, c, func(ctx context.Context, service sunreachv1.AdminServiceClient) (*catalog.Catalog, error) {
		response, err := service.GetCatalog(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("get the catalog: %w", err)
		}
		return catalog.Decode(response.Catalog)
	})
}

// OverrideQuarantine releases the blocked replica of shard on node.
func (c *Client) OverrideQuarantine(ctx context.Context, node *topology.Node, shard topology.ShardID, lostCellNames []string) error {
	_, errs := callNodes(ctx, c, []string{node.GRPCAddress},
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.OverrideQuarantineResponse, error) {
			return service.OverrideQuarantine(ctx, &sunreachv1.OverrideQuarantineRequest{Shard: uint32(shard), LostCells: lostCellNames})
		})
	return errs[0]
}

// hasEnded also checks the deadline of ctx, which an RPC can report before ctx does.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}

// PollUntil calls check until it returns nil or ctx ends. The error then includes check's last one.
func PollUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || !hasEnded(ctx) {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), lastErr)
		case <-time.After(pollInterval):
		}
	}
}
