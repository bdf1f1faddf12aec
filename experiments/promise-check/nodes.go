package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

// attemptTimeout is shorter than most faults, so that requests outlive their callers.
const attemptTimeout = 2500 * time.Millisecond

// finalReadTimeout replaces attemptTimeout for the reads of the final state. An answer that names a redeemer takes one round trip for each of its moves.
const finalReadTimeout = 30 * time.Second

// libraryTimeout lets a library reach its own attempt timeout, and retry on another node.
const libraryTimeout = 5 * time.Second

// playerInterface is the route of a read with a player token.
const playerInterface = "player-token"

type endpoint struct {
	topology.Node
	connection *grpc.ClientConn
}

// nodeSet sends single attempts to random nodes.
type nodeSet struct {
	byRegion [][]endpoint
	clients  []*client.Client
	// libraries has the TypeScript and C# clients of each region, if any.
	libraries          [][]*library
	httpClient         http.Client
	token, playerToken string
	// nameChecksum is the catalog's, or zero until enablePackedReads has fetched it.
	nameChecksum atomic.Uint64
	// isFinalPhase is set once the load and the faults have ended.
	isFinalPhase atomic.Bool
}

func connectNodes(ctx context.Context, world *cluster.Cluster, clientDirectory string) (*nodeSet, error) {
	nodes := &nodeSet{byRegion: make([][]endpoint, len(regionNames)), libraries: make([][]*library, len(regionNames)), token: world.GetProfile().Token}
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
		for libraryName := range libraryCommands {
			if clientDirectory != "" {
				started, err := startLibrary(libraryName, clientDirectory, nodes.token, nodes.byRegion[region])
				if err != nil {
					return nil, err
				}
				nodes.libraries[region] = append(nodes.libraries[region], started)
			}
		}
	}
	return nodes, nodes.issuePlayerToken(ctx)
}

// issuePlayerToken retries, because a node that is unsure of the time refuses.
func (n *nodeSet) issuePlayerToken(ctx context.Context) error {
	request := &sunreachv1.IssuePlayerTokenRequest{Player: regionNames[0] + ":1", LifetimeSeconds: 86400}
	for attemptCount := 1; ; attemptCount++ {
		issued, err := sunreachv1.NewEconomyServiceClient(n.selectNode(0).connection).IssuePlayerToken(ctx, request)
		if n.playerToken = issued.GetToken(); err == nil || attemptCount == finalAttemptCount {
			return err
		}
		time.Sleep(time.Second)
	}
}

func (n *nodeSet) close() (err error) {
	for region, regional := range n.clients {
		regional.Close()
		for _, current := range n.libraries[region] {
			err = errors.Join(err, current.close())
		}
		for _, node := range n.byRegion[region] {
			node.connection.Close()
		}
	}
	n.httpClient.CloseIdleConnections()
	return err
}

// selectLibrary returns one of region's libraries for a fifth of the calls, and otherwise nil.
func (n *nodeSet) selectLibrary(region int) *library {
	if len(n.libraries[region]) == 0 || rand.IntN(5) > 0 {
		return nil
	}
	return n.libraries[region][rand.IntN(len(n.libraries[region]))]
}

// selectNode prefers region.
func (n *nodeSet) selectNode(region int) endpoint {
	if rand.IntN(5) == 0 {
		region = rand.IntN(len(n.byRegion))
	}
	return n.byRegion[region][rand.IntN(len(n.byRegion[region]))]
}

// sendWrite uses a random interface. Only the Go client and the libraries retry.
func (n *nodeSet) sendWrite(ctx context.Context, request *sunreachv1.WriteRequest) (route string, response *sunreachv1.WriteResponse) {
	region := getRegion(request.Player)
	if selected := n.selectLibrary(region); selected != nil {
		return selected.name, selected.sendWrite(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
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
	if selected := n.selectLibrary(region); selected != nil {
		if result := selected.sendTimedRead(ctx, request); result.response != nil {
			return result
		}
	}
	if rand.IntN(4) == 0 && request.GetGetPlayer() != nil {
		return n.sendClientRead(ctx, region, request)
	}
	if request.GetGetPlayer() != nil && rand.IntN(2) == 0 {
		request = proto.CloneOf(request)
		request.GetGetPlayer().KnownNameChecksum = n.nameChecksum.Load()
	}
	timeout := attemptTimeout
	if n.isFinalPhase.Load() {
		timeout = finalReadTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node := n.selectNode(region)
	result := &read{start: getTime(), route: "batch/" + node.Name, request: request}
	if batch := node.sendBatch(ctx, &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{request}}); batch != nil {
		result.response = batch.Reads[0]
	}
	if player := result.response.GetPlayer(); len(player.GetPackedStacks()) > 0 {
		result.route = packedInterface + "/" + node.Name
		unpackStacks(player)
	}
	result.end = getTime()
	return result
}

// sendClientRead reads through the Go client, which has no DialOptions and so sends frames. Its response is nil after any failure.
func (n *nodeSet) sendClientRead(ctx context.Context, region int, request *sunreachv1.ReadRequest) *read {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	result := &read{start: getTime(), route: "client", request: request}
	result.response, _ = n.clients[region].Read(ctx, request)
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
	response := &sunreachv1.WriteResponse{}
	if _, encoded := n.sendHTTP(ctx, http.MethodPost, "http://"+node.HTTPAddress+"/v1/write", n.token, body); !parseBody(encoded, response) {
		return nil
	}
	return response
}

// getDropAsPlayer reads a drop with a player token. Its response is nil if none arrived.
func (n *nodeSet) getDropAsPlayer(ctx context.Context, region int, id uint64) *read {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	node, drop, failure := n.selectNode(region), &sunreachv1.Drop{}, &sunreachv1.WriteResponse{}
	result := &read{start: getTime(), route: playerInterface + "/" + node.Name, request: newGetDrop(id)}
	statusCode, encoded := n.sendHTTP(ctx, http.MethodGet, fmt.Sprintf("http://%s/v1/drops/%d", node.HTTPAddress, id), n.playerToken, nil)
	if result.end = getTime(); statusCode == http.StatusOK && parseBody(encoded, drop) {
		result.response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}}
	} else if parseBody(encoded, failure) {
		result.response = &sunreachv1.ReadResponse{Error: failure.Error}
	}
	return result
}

func parseBody(encoded []byte, message proto.Message) bool {
	return protojson.Unmarshal(encoded, message) == nil
}

// sendHTTP returns no body unless a whole one has arrived.
func (n *nodeSet) sendHTTP(ctx context.Context, method, url, token string, body io.Reader) (statusCode int, responseBody []byte) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, nil
	}
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := n.httpClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer reply.Body.Close()
	if responseBody, err = io.ReadAll(reply.Body); err != nil {
		return 0, nil
	}
	return reply.StatusCode, responseBody
}
