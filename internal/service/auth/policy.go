package auth

import (
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/economy/command"
)

var (
	everyRole    = ListRoles()
	serviceRoles = []Role{RoleOperator, RoleGameServer, RoleReadOnly}
	auditRoles   = []Role{RoleOperator, RoleReadOnly}
	operatorRole = []Role{RoleOperator}
)

// methodRoles lists who may call each RPC of the package sunreach.v1. An RPC
// that is absent is denied to all. The server also confines a player token to
// requests about its own player.
var methodRoles = map[string][]Role{
	"EconomyService/Batch":                serviceRoles,
	"EconomyService/SendBatch":            serviceRoles,
	"EconomyService/Write":                {RoleOperator, RoleGameServer, RolePlayer},
	"EconomyService/GetPlayer":            everyRole,
	"EconomyService/GetListing":           everyRole,
	"EconomyService/GetDrop":              everyRole,
	"EconomyService/ListDrops":            serviceRoles,
	"EconomyService/ListDrawEntries":      everyRole,
	"EconomyService/ListDropWinners":      serviceRoles,
	"EconomyService/GetRequestStatus":     everyRole,
	"EconomyService/GetTrade":             everyRole,
	"EconomyService/ListPlayerListings":   everyRole,
	"EconomyService/GetOrder":             everyRole,
	"EconomyService/ListPlayerOrders":     everyRole,
	"EconomyService/GetOrderBook":         everyRole,
	"EconomyService/GetReceipt":           serviceRoles,
	"EconomyService/ListPlayerMail":       everyRole,
	"EconomyService/ListTradeInvitations": everyRole,
	"EconomyService/ListPlayerBids":       everyRole,
	"EconomyService/GetSwitches":          serviceRoles,
	"EconomyService/ListOperatorActions":  auditRoles,
	"EconomyService/ListAssets":           serviceRoles,
	"EconomyService/GetRoutes":            serviceRoles,
	"EconomyService/WatchNode":            serviceRoles,
	"EconomyService/IssuePlayerToken":     {RoleOperator, RoleGameServer},

	"MarketService/SearchListings":  everyRole,
	"MarketService/GetPriceHistory": everyRole,
	"MarketService/GetLeaderboard":  everyRole,
	"MarketService/WatchListing":    everyRole,
	"MarketService/WatchDrop":       everyRole,

	"HistoryService/ListLedgerEntries": everyRole,
	"HistoryService/StreamEvents":      everyRole,
	"HistoryService/GetItemHistory":    serviceRoles,
	"HistoryService/ExportLedger":      auditRoles,

	"AdminService/GetCatalog":         serviceRoles,
	"AdminService/GetNodeStatus":      auditRoles,
	"AdminService/GetWorld":           auditRoles,
	"AdminService/ExportShard":        auditRoles,
	"AdminService/UpdateWorld":        operatorRole,
	"AdminService/OverrideQuarantine": operatorRole,
	"AdminService/AcceptClock":        operatorRole,
	"AdminService/RevokeTokens":       operatorRole,

	"AdminService/PromiseClusterVersion": operatorRole,
	"AdminService/RaiseClusterVersion":   operatorRole,
	"AdminService/AnnounceMove":          operatorRole,
}

const (
	routesMethod           = "/sunreach.v1.EconomyService/GetRoutes"
	writeMethod            = "/sunreach.v1.EconomyService/Write"
	issuePlayerTokenMethod = "/sunreach.v1.EconomyService/IssuePlayerToken"
)

// repairMethods are the RPCs of AdminService with which an operator inspects a node and restores its cell's majority.
var repairMethods = []string{"GetNodeStatus", "GetWorld", "GetCatalog", "UpdateWorld", "OverrideQuarantine", "AcceptClock", "RevokeTokens"}

func isRepairMethod(fullMethod string) bool {
	return slices.Contains(repairMethods, strings.TrimPrefix(fullMethod, "/sunreach.v1.AdminService/"))
}

// IsPublicMethod reports whether an RPC needs no token. Health checks and
// reflection reveal no more than the published schema.
func IsPublicMethod(fullMethod string) bool {
	return strings.HasPrefix(fullMethod, "/grpc.health.") || strings.HasPrefix(fullMethod, "/grpc.reflection.")
}

// CanCall reports whether the role may call an RPC, such as "/sunreach.v1.EconomyService/Write".
func (r Role) CanCall(fullMethod string) bool {
	return slices.Contains(methodRoles[strings.TrimPrefix(fullMethod, "/sunreach.v1.")], r)
}

// ChangesState reports whether an RPC is anything but a read or a batch.
func ChangesState(fullMethod string) bool {
	return !RoleReadOnly.CanCall(fullMethod) && !IsPublicMethod(fullMethod)
}

// CanWrite reports whether the role may execute operation.
func (r Role) CanWrite(operation command.Operation) bool {
	var role command.RoleSet
	switch r {
	case RoleOperator:
		role = command.RoleOperator
	case RoleGameServer:
		role = command.RoleGameServer
	case RolePlayer:
		role = command.RolePlayer
	}
	return operation.GetDescriptor().Roles&role != 0
}
