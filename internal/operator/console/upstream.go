package console

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/jsoninput"
)

// nodeTimeout keeps a paused node from freezing the page.
const nodeTimeout = 1500 * time.Millisecond

// upstream is a node that has accepted the request's token.
type upstream struct {
	connection *grpc.ClientConn
	world      *topology.World
	// region is empty if world has no node with the address.
	region string
}

// listAddresses returns the nodes that last answered, those of region first, and then the profile's.
func (c *console) listAddresses(region string) []string {
	var inRegion, elsewhere []string
	if latest := c.latestStatus.Load(); latest != nil {
		for _, node := range latest.Nodes {
			if node.Status != nil && node.Status.GetRegion() == region {
				inRegion = append(inRegion, node.GRPCAddress)
			} else if node.Status != nil {
				elsewhere = append(elsewhere, node.GRPCAddress)
			}
		}
	}
	return slices.Concat(inRegion, elsewhere, c.Profile.Addresses)
}

// selectUpstream prefers a node of region, which can serve the region's players during a partition.
// It returns an impaired or draining node only if no other answers.
func (c *console) selectUpstream(ctx context.Context, region string) (node *upstream, err error) {
	var fallback *upstream
	for _, address := range c.listAddresses(region) {
		node, err = c.connectUpstream(ctx, address)
		switch code := status.Code(err); {
		case code == codes.OK && !node.isHealthy(ctx):
			fallback = cmp.Or(fallback, node)
		case code == codes.OK, code == codes.Unauthenticated, code == codes.PermissionDenied:
			return node, err
		}
	}
	if fallback != nil {
		return fallback, nil
	}
	return nil, status.Errorf(codes.Unavailable, "no node answers: %s", status.Convert(err).Message())
}

func (c *console) connectUpstream(ctx context.Context, address string) (*upstream, error) {
	connection, err := c.admin.GetConnection(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	document, err := sunreachv1.NewAdminServiceClient(connection).GetWorld(ctx, &sunreachv1.GetWorldRequest{})
	if err != nil {
		return nil, err
	}
	world, err := topology.ParseWorld([]byte(document.GetWorldToml()))
	if err != nil {
		return nil, err
	}
	node := &upstream{connection: connection, world: world}
	for _, cell := range world.Cells {
		if slices.ContainsFunc(cell.Nodes, func(member topology.Node) bool { return member.GRPCAddress == address }) {
			node.region = world.Regions[cell.Region].Name
		}
	}
	return node, nil
}

// isHealthy reads the first message of a batch stream, which says whether clients should prefer other nodes.
func (u *upstream) isHealthy(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	stream, err := sunreachv1.NewEconomyServiceClient(u.connection).Batch(ctx)
	if err != nil {
		return false
	}
	response, err := stream.Recv()
	return err == nil && !response.GetImpaired() && !response.GetDraining()
}

func (u *upstream) getCatalog(ctx context.Context) (*catalog.Catalog, error) {
	response, err := sunreachv1.NewAdminServiceClient(u.connection).GetCatalog(ctx, &sunreachv1.GetCatalogRequest{})
	if err != nil {
		return nil, err
	}
	return catalog.Decode(response.GetCatalog())
}

type assetDescription struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name"`
	Category    string `json:"category"`
	Kind        string `json:"kind"`
}

type catalogDescription struct {
	Revision uint64             `json:"revision"`
	Assets   []assetDescription `json:"assets"`
}

func listAssets(r *http.Request, node *upstream) (any, error) {
	assets, err := node.getCatalog(r.Context())
	if err != nil {
		return nil, err
	}
	var descriptions []assetDescription
	for _, asset := range assets.ListAssets() {
		descriptions = append(descriptions, assetDescription{asset.Name, asset.DisplayName, asset.Category, asset.Kind.String()})
	}
	return catalogDescription{assets.GetRevision(), descriptions}, nil
}

func decodeJSON(r *http.Request, value any) error {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	return convertInputError(decoder.Decode(value))
}

func decodeMessage(encoded []byte, message proto.Message) error {
	return convertInputError(jsoninput.Unmarshal(encoded, message))
}

func convertInputError(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

func encodeMessage(message proto.Message) (json.RawMessage, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
}

// readResult is the response of api/read.
type readResult struct {
	// Region is that of the node that answered, which may differ from the request's.
	Region   string          `json:"region"`
	Response json.RawMessage `json:"response"`
}

// forwardRead uses the batch stream, the one method that accepts every query.
func forwardRead(r *http.Request, node *upstream) (any, error) {
	var body json.RawMessage
	if err := decodeJSON(r, &body); err != nil {
		return nil, err
	}
	request := &sunreachv1.ReadRequest{}
	if err := decodeMessage(body, request); err != nil {
		return nil, err
	}
	stream, err := sunreachv1.NewEconomyServiceClient(node.connection).Batch(r.Context())
	if err != nil {
		return nil, err
	}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{request}})
	for {
		response, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if reads := response.GetReads(); len(reads) > 0 {
			encoded, err := encodeMessage(reads[0])
			return readResult{node.region, encoded}, err
		}
	}
}
