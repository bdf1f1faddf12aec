package console

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
)

// nodeTimeout keeps a paused node from freezing the page.
const nodeTimeout = 1500 * time.Millisecond

// upstream is a node that has accepted the request's token.
type upstream struct {
	connection *grpc.ClientConn
	world      *topology.World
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
	return &upstream{connection, world}, err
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

func listAssets(r *http.Request, node *upstream) (any, error) {
	assets, err := node.getCatalog(r.Context())
	if err != nil {
		return nil, err
	}
	var descriptions []assetDescription
	for _, asset := range assets.ListAssets() {
		descriptions = append(descriptions, assetDescription{asset.Name, asset.DisplayName, asset.Category, asset.Kind.String()})
	}
	return descriptions, nil
}

// listDeciders returns the regions that can execute a switch or a drop's control now.
// The creator of the drop with drop_id comes first, because another region may not have received it.
func (c *console) listDeciders(r *http.Request, node *upstream) (any, error) {
	deciders := c.admin.ListDeciders(r.Context(), node.world, nil, "console-probe")
	dropID, err := strconv.ParseUint(r.URL.Query().Get("drop_id"), 10, 64)
	if index := slices.IndexFunc(deciders, func(decider admin.Decider) bool {
		region, _ := node.world.Regions.FindRegion(decider.Region)
		return err == nil && region == topology.GetObjectRegion(dropID)
	}); index > 0 {
		deciders[0], deciders[index] = deciders[index], deciders[0]
	}
	return deciders, nil
}

// readClock returns the hybrid time of the request's region, from which the page derives not_after.
// It returns zero if the cluster version lacks not_after, or if node is in another region.
func readClock(r *http.Request, node *upstream) (any, error) {
	if node.world.GetClusterVersion() < format.Version3 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), nodeTimeout)
	defer cancel()
	nodeStatus, err := sunreachv1.NewAdminServiceClient(node.connection).GetNodeStatus(ctx, &sunreachv1.GetNodeStatusRequest{OmitTotals: true})
	if err != nil || nodeStatus.GetRegion() != r.URL.Query().Get("region") {
		return 0, err
	}
	return nodeStatus.GetTimestamp(), nil
}

func decodeMessage(r *http.Request, message proto.Message) error {
	body, err := io.ReadAll(r.Body)
	if err == nil {
		err = protojson.Unmarshal(body, message)
	}
	return convertInputError(err)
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

func forwardWrite(r *http.Request, node *upstream) (any, error) {
	request := &sunreachv1.WriteRequest{}
	if err := decodeMessage(r, request); err != nil {
		return nil, err
	}
	service := sunreachv1.NewEconomyServiceClient(node.connection)
	if minVersion := apiversion.GetMinVersion(request); minVersion > format.OldestServing {
		routes, err := service.GetRoutes(r.Context(), &sunreachv1.GetRoutesRequest{})
		if err != nil {
			return nil, err
		}
		if routes.GetClusterVersion() == 0 {
			return nil, status.Error(codes.Unavailable, "the node did not report its cluster version")
		}
		if format.Version(routes.GetClusterVersion()) < minVersion {
			return encodeMessage(apiversion.BuildRefusal(minVersion))
		}
	}
	response, err := service.Write(r.Context(), request)
	if err != nil {
		return nil, err
	}
	return encodeMessage(response)
}

// forwardReadWithRegion adds the region of node, which may differ from the request's. It is empty if node does not report it.
func forwardReadWithRegion(r *http.Request, node *upstream) (any, error) {
	response, err := forwardRead(r, node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), nodeTimeout)
	defer cancel()
	nodeStatus, _ := sunreachv1.NewAdminServiceClient(node.connection).GetNodeStatus(ctx, &sunreachv1.GetNodeStatusRequest{OmitTotals: true})
	return map[string]any{"region": nodeStatus.GetRegion(), "response": response}, nil
}

// forwardRead uses the batch stream, the one method that accepts every query.
func forwardRead(r *http.Request, node *upstream) (any, error) {
	request := &sunreachv1.ReadRequest{}
	if err := decodeMessage(r, request); err != nil {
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
			return encodeMessage(reads[0])
		}
	}
}
