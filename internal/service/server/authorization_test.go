package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/sulvane/sunreach/api"
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

// A permission lists the tokens that are admitted: Operator, Game server,
// Read-only, the Player that the request names, and Another player.
var methodPermissions = map[string]string{
	"Batch": "OGR", "SendBatch": "OGR", "Write": "OGP", "GetRoutes": "OGR", "WatchNode": "OGR", "ListAssets": "OGR", "IssuePlayerToken": "OG",
	"GetPlayer": "OGRP", "GetRequestStatus": "OGRP", "ListPlayerListings": "OGRP", "ListPlayerBids": "OGRP", "GetTrade": "OGRP",
	"GetOrder": "OGRP", "ListPlayerOrders": "OGRP", "GetOrderBook": "OGRPA", "GetReceipt": "OGR", "ListPlayerMail": "OGRP", "ListTradeInvitations": "OGRP",
	"GetListing": "OGRPA", "GetDrop": "OGRPA", "ListDrops": "OGR", "ListDrawEntries": "OGRPA", "ListDropWinners": "OGR",
	"SearchListings": "OGRPA", "GetPriceHistory": "OGRPA", "GetLeaderboard": "OGRPA", "WatchListing": "OGRPA", "WatchDrop": "OGRPA",
	"ListLedgerEntries": "OGRP", "StreamEvents": "OGRP", "GetItemHistory": "OGR", "ExportLedger": "OR",
	"GetCatalog": "OGR", "GetNodeStatus": "OR", "GetWorld": "OR", "ExportShard": "OR", "UpdateWorld": "O", "OverrideQuarantine": "O",
	"GetSwitches": "OGR", "ListOperatorActions": "OR",
	"AcceptClock": "O", "RevokeTokens": "O",
	"PromiseClusterVersion": "O", "RaiseClusterVersion": "O", "AnnounceMove": "O",
}

var operationPermissions = map[string]string{
	"transfer": "OGP", "discard_deliveries": "OGP", "claim_deliveries": "OGP", "create_listing": "OGP", "cancel_listing": "OGP", "buy": "OGP", "bid": "OGP", "buy_drop": "OGP",
	"open_trade": "OGP", "offer_trade": "OGP", "confirm_trade": "OGP", "cancel_trade": "OGP", "create_order": "OGP", "cancel_order": "OGP",
	"mint": "OG", "sink": "OG", "exchange": "OG", "create_player": "OG", "acquire_lease": "OG", "abandon_key": "OGP",
	"send_mail": "OGP", "accept_mail": "OGP", "return_mail": "OGP", "set_system_account": "OG", "move_player": "OG", "erase_player": "O",
	"redeem_receipt": "OG", "reverse_receipt": "OG", "claw_back": "O", "enter_draw": "OGP", "reverse_drop_sale": "O",
	"create_drop": "O", "control_drop": "O", "freeze_player": "O", "remove_listing": "O", "set_switch": "O", "compensate": "O", "update_catalog": "O",
}

const namedPlayer = "europe:1"

// issueTokens returns a token for each letter of a permission, and invalid ones under other names.
func issueTokens(t *testing.T, world *servertest.World) map[string]string {
	otherWorld := &servertest.World{Keys: auth.NewKeyRing()}
	return map[string]string{
		"O": world.Token, "G": world.IssueToken(t, auth.RoleGameServer, "zone"), "R": world.IssueToken(t, auth.RoleReadOnly, "dashboard"),
		"P": world.IssueToken(t, auth.RolePlayer, namedPlayer), "A": world.IssueToken(t, auth.RolePlayer, "oceania:1"),
		"missing": "", "malformed": "abc", "foreign": otherWorld.IssueToken(t, auth.RoleOperator, "tester"),
	}
}

func getExpectedCode(tokenName, permission string) codes.Code {
	switch {
	case len(tokenName) > 1:
		return codes.Unauthenticated
	case strings.Contains(permission, tokenName):
		return codes.OK
	default:
		return codes.PermissionDenied
	}
}

// getAuthorizationCode returns OK for any error that comes after authorization.
func getAuthorizationCode(err error) codes.Code {
	switch code := status.Code(err); code {
	case codes.Unauthenticated, codes.PermissionDenied, codes.Unimplemented, codes.ResourceExhausted:
		return code
	default:
		return codes.OK
	}
}

func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("sunreach.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex).Methods()
			for index := range service.Len() {
				methods = append(methods, service.Get(index))
			}
		}
		return true
	})
	return methods
}

func newRequest(method protoreflect.MethodDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	if err != nil {
		panic(err)
	}
	return messageType.New().Interface()
}

// registerOtherServices gives each service that another package implements
// handlers that admit everybody, so that only the server's own checks can deny.
func registerOtherServices(s *server.Server) {
	descriptions := map[string]*grpc.ServiceDesc{}
	for _, method := range listMethods() {
		name := string(method.Parent().FullName())
		if name == sunreachv1.EconomyService_ServiceDesc.ServiceName || name == sunreachv1.AdminService_ServiceDesc.ServiceName {
			continue
		}
		if descriptions[name] == nil {
			descriptions[name] = &grpc.ServiceDesc{ServiceName: name}
		}
		description, methodName := descriptions[name], string(method.Name())
		if method.IsStreamingServer() {
			description.Streams = append(description.Streams, grpc.StreamDesc{StreamName: methodName, ServerStreams: true,
				Handler: func(_ any, stream grpc.ServerStream) error { return stream.RecvMsg(newRequest(method)) }})
			continue
		}
		description.Methods = append(description.Methods, grpc.MethodDesc{MethodName: methodName,
			Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				request := newRequest(method)
				if err := decode(request); err != nil {
					return nil, err
				}
				return nil, status.Error(codes.NotFound, "admitted")
			}})
	}
	for _, description := range descriptions {
		s.RegisterService(description, nil)
	}
	server.RegisterHTTPRoutes(s, sunreachv1.RegisterHistoryServiceHandlerClient, sunreachv1.NewHistoryServiceClient)
	server.RegisterHTTPRoutes(s, sunreachv1.RegisterMarketServiceHandlerClient, sunreachv1.NewMarketServiceClient)
}

// startAuthorizationWorld returns a server whose Backend reports each caller.
func startAuthorizationWorld(t *testing.T) (*servertest.World, chan string) {
	callers := make(chan string, 100)
	return servertest.Start(t, servertest.Options{
		NodeCount: 1, Register: registerOtherServices,
		Configure: func(config *server.Config) { config.PlayerRequestsPerSecond = 1000 },
		Script: func(_ topology.NodeID, call *rpc.Call) bool {
			var decoded command.Command
			if call.Query.GetGetOrder() != nil {
				call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Order{Order: &sunreachv1.Order{Player: namedPlayer}}}
			} else if call.Query != nil {
				trade := &sunreachv1.Trade{Sides: []*sunreachv1.TradeSide{{Player: "europe:2"}, {Player: namedPlayer}}}
				call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Trade{Trade: trade}}
			} else if decoded.Decode(call.Command) == nil {
				callers <- string(decoded.Caller)
				call.Result.Code = command.CodeOK
			}
			return true
		},
	}), callers
}

func TestEveryRPCIsAuthorized(t *testing.T) {
	world, _ := startAuthorizationWorld(t)
	connection, tokens := dial(t, world), issueTokens(t, world)
	for _, method := range listMethods() {
		permission, isCovered := methodPermissions[string(method.Name())]
		if !isCovered {
			t.Errorf("%s is not in methodPermissions; add it there and to internal/service/auth/policy.go", method.FullName())
			continue
		}
		request := newRequest(method)
		protocoltest.FillRequest(request.ProtoReflect(), namedPlayer)
		for tokenName, token := range tokens {
			stream, err := connection.NewStream(withToken(t, token), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true},
				"/"+string(method.Parent().FullName())+"/"+string(method.Name()))
			if err != nil {
				t.Fatal(err)
			}
			// RecvMsg reports the cause of a failed send.
			_ = errors.Join(stream.SendMsg(request), stream.CloseSend())
			if err = stream.RecvMsg(&emptypb.Empty{}); getAuthorizationCode(err) != getExpectedCode(tokenName, permission) {
				t.Errorf("%s with token %s: %v, expected %v", method.Name(), tokenName, err, getExpectedCode(tokenName, permission))
			}
		}
	}
}

func TestEveryHTTPRouteIsAuthorized(t *testing.T) {
	var document struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	if err := json.Unmarshal([]byte(api.OpenAPIDocument), &document); err != nil || len(document.Paths) == 0 {
		t.Fatalf("the OpenAPI document has no paths: %v", err)
	}
	world, _ := startAuthorizationWorld(t)
	statusCodes := map[int]codes.Code{http.StatusUnauthorized: codes.Unauthenticated, http.StatusForbidden: codes.PermissionDenied}
	for template, operations := range document.Paths {
		path := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(strings.ReplaceAll(template, "{player}", namedPlayer), "1")
		for verb, operation := range operations {
			_, methodName, _ := strings.Cut(operation.OperationID, "_")
			var body string
			if verb == "post" {
				body = map[string]string{"Write": transferJSON, "StreamEvents": `{"players": ["europe:1"]}`}[methodName]
				if body == "" {
					body = "{}"
				}
			}
			for tokenName, token := range issueTokens(t, world) {
				result := sendHTTP(t, world, path, body, "Authorization", "Bearer "+token)
				if expected := getExpectedCode(tokenName, methodPermissions[methodName]); statusCodes[result.status] != expected {
					t.Errorf("%s %s with token %s: %d %s, expected %v", verb, path, tokenName, result.status, result.body, expected)
				}
			}
		}
	}
}

func TestEveryOperationIsAuthorized(t *testing.T) {
	world, callers := startAuthorizationWorld(t)
	service, tokens := sunreachv1.NewEconomyServiceClient(dial(t, world)), issueTokens(t, world)
	expectedCallers := map[string]string{"O": "tester", "G": "zone", "P": "player"}
	for operation, request := range protocoltest.BuildWrites(t, namedPlayer) {
		permission, isCovered := operationPermissions[operation]
		if !isCovered {
			t.Errorf("%s is not in operationPermissions", operation)
		}
		for tokenName, token := range tokens {
			checkResult := func(interfaceName, permission string, response *sunreachv1.WriteResponse, err error) {
				code, expected, caller := status.Code(err), getExpectedCode(tokenName, permission), ""
				if response.GetError().GetCode() == "permission_denied" {
					code = codes.PermissionDenied
				}
				if len(callers) > 0 {
					caller = <-callers
				}
				if code != expected || (caller != "") != (expected == codes.OK) || caller != "" && caller != expectedCallers[tokenName] {
					t.Errorf("%s %s with token %s: %v, %v, executed as %q; expected %v", interfaceName, operation, tokenName, response, err, caller, expected)
				}
			}
			response, err := service.Write(withToken(t, token), request)
			checkResult("unary", permission, response, err)
			stream, err := service.Batch(withToken(t, token))
			if err != nil {
				t.Fatal(err)
			}
			writes, _, err := exchangeBatch(stream, &sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{request}})
			checkResult("batched", strings.ReplaceAll(permission, "P", ""), writes[1], err)
		}
	}
}

func TestIssuedPlayerTokenIsRateLimited(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Configure: func(config *server.Config) { config.PlayerRequestsPerSecond = 1 }})
	service := sunreachv1.NewEconomyServiceClient(dial(t, world))
	readPlayer := func(player string) httpResult {
		issued, err := service.IssuePlayerToken(withToken(t, world.Token), &sunreachv1.IssuePlayerTokenRequest{Player: player})
		if err != nil {
			t.Fatal(err)
		}
		return sendHTTP(t, world, "/v1/players/"+player, "", "Authorization", "Bearer "+issued.GetToken())
	}
	servertest.WaitUntil(t, "the player is limited, even with new tokens", func() bool {
		result := readPlayer("europe:1")
		return result.status == http.StatusTooManyRequests && result.Outcome == "OUTCOME_REFUSED" && result.Error.Code == "rate_limited"
	})
	if result := readPlayer("europe:2"); result.status != http.StatusOK {
		t.Errorf("another player's response = %d %s, expected 200", result.status, result.body)
	}
}

// tickingHistory streams empty batches until a send fails.
type tickingHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
}

func (tickingHistory) ExportLedger(_ *sunreachv1.ExportLedgerRequest, stream sunreachv1.HistoryService_ExportLedgerServer) error {
	for {
		if err := stream.Send(&sunreachv1.LedgerBatch{Cursor: strings.Repeat("x", 10_000)}); err != nil {
			return err
		}
	}
}

func TestOpenStreamsStopWhenTheTokenIsRevoked(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Register: func(s *server.Server) {
		sunreachv1.RegisterHistoryServiceServer(s, tickingHistory{})
	}})
	batch := openBatch(t, world)
	export, err := sunreachv1.NewHistoryServiceClient(dial(t, world)).ExportLedger(withToken(t, world.Token), &sunreachv1.ExportLedgerRequest{})
	if err == nil {
		_, err = export.Recv()
	}
	if _, batchError := batch.Recv(); err != nil || batchError != nil {
		t.Fatal(err, batchError)
	}
	world.RevokeTokens(t)
	if writes, _, err := exchangeBatch(batch, newWriteBatch(1)); status.Code(err) != codes.Unauthenticated && writes[0].GetError().GetCode() != "unauthenticated" {
		t.Errorf("batched write = %v, %v; expected unauthenticated", writes, err)
	}
	for err == nil {
		_, err = export.Recv()
	}
	if status.Code(err) != codes.Unauthenticated {
		t.Errorf("export ended with %v, expected Unauthenticated", err)
	}
}
