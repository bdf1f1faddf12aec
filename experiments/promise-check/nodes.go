package main

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/protobuf/encoding/protojson"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// attemptTimeout is shorter than most faults, so that requests outlive their callers.
const attemptTimeout = 2500 * time.Millisecond

type endpoint struct {
	topology.Node
	connection *grpc.ClientConn
}

// nodeSet sends single attempts to random nodes.
type nodeSet struct {
	byRegion   [][]endpoint
	clients    []*client.Client
	httpClient http.Client
	token      string
}

func connectNodes(ctx context.Context, world *cluster.Cluster) (*nodeSet, error) {
	nodes := &nodeSet{byRegion: make([][]endpoint, len(regionNames)), token: world.GetProfile().Token}
	nodes.httpClient.Transport = &http.Transport{MaxIdleConnsPerHost: 64}
	for region, name := range regionNames {
		options := world.GetProfile().GetClientOptions()
		options.Region = name
		regional, err := client.Connect(ctx, options)
		if err != nil {
			return nil, err
		}
		nodes.clients = append(nodes.clients, regional)
		// A short backoff reaches a node in the first moments after its restart.
		options.DialOptions = []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: time.Second,
		})}
		for _, node := range world.GetWorld().ListRegionNodes(topology.RegionID(region)) {
			connection, err := client.Dial(node.GRPCAddress, options)
			if err != nil {
				return nil, err
			}
			nodes.byRegion[region] = append(nodes.byRegion[region], endpoint{node, connection})
		}
	}
	return nodes, nil
}

func (n *nodeSet) close() {
	for region, regional := range n.clients {
		regional.Close()
		for _, node := range n.byRegion[region] {
			node.connection.Close()
		}
	}
	n.httpClient.CloseIdleConnections()
}

// selectNode prefers region.
func (n *nodeSet) selectNode(region int) endpoint {
	if rand.IntN(5) == 0 {
		region = rand.IntN(len(n.byRegion))
	}
	return n.byRegion[region][rand.IntN(len(n.byRegion[region]))]
}

// sendWrite uses a random interface. Only the Go client retries.
func (n *nodeSet) sendWrite(ctx context.Context, request *sunreachv1.WriteRequest) (route string, response *sunreachv1.WriteResponse) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	region := getRegion(request.Player)
	node := n.selectNode(region)
	switch rand.IntN(5) {
	case 0:
		route = "client"
		response, _ = n.clients[region].Write(ctx, request)
	case 1:
		route, response = "http/"+node.Name, n.postWrite(ctx, node, request)
	case 2:
		route = "unary/" + node.Name
		response, _ = sunreachv1.NewEconomyServiceClient(node.connection).Write(ctx, request)
	default:
		route = "batch/" + node.Name
		if batch := node.sendBatch(ctx, &sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{request}}); batch != nil {
			response = batch.Writes[0]
		}
	}
	if response == nil {
		response = &sunreachv1.WriteResponse{Outcome: outcomeUnknown}
	}
	return route, response
}

// sendRead returns a nil response if none arrived.
func (n *nodeSet) sendRead(ctx context.Context, region int, request *sunreachv1.ReadRequest) *read {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	node := n.selectNode(region)
	result := &read{start: getTime(), route: "batch/" + node.Name, request: request}
	if batch := node.sendBatch(ctx, &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{request}}); batch != nil {
		result.response = batch.Reads[0]
	}
	result.end = getTime()
	return result
}

// sendBatch returns the first message with an answer, or nil.
func (e endpoint) sendBatch(ctx context.Context, request *sunreachv1.BatchRequest) *sunreachv1.BatchResponse {
	stream, err := sunreachv1.NewEconomyServiceClient(e.connection).Batch(ctx)
	if err == nil {
		err = stream.Send(request)
	}
	for err == nil {
		var response *sunreachv1.BatchResponse
		if response, err = stream.Recv(); len(response.GetWrites())+len(response.GetReads()) > 0 {
			return response
		}
	}
	return nil
}

// postWrite returns nil unless the body is a WriteResponse.
func (n *nodeSet) postWrite(ctx context.Context, node endpoint, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	// A reader without GetBody keeps net/http from repeating the attempt.
	body := io.NopCloser(bytes.NewBufferString(protojson.Format(request)))
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node.HTTPAddress+"/v1/write", body)
	if err != nil {
		return nil
	}
	post.Header.Set("Authorization", "Bearer "+n.token)
	reply, err := n.httpClient.Do(post)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	response := &sunreachv1.WriteResponse{}
	if encoded, err := io.ReadAll(reply.Body); err != nil || protojson.Unmarshal(encoded, response) != nil {
		return nil
	}
	return response
}
