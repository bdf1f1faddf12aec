package node

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/service/history"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/server"
)

// registerHistory adds the history API to every interface of apiServer.
func (n *Node) registerHistory(apiServer *server.Server) {
	service := history.NewService(n, n.derived, apiServer.Read)
	sunreachv1.RegisterHistoryServiceServer(apiServer, service)
	server.RegisterHTTPRoutes(apiServer, sunreachv1.RegisterHistoryServiceHandlerClient, sunreachv1.NewHistoryServiceClient)
	apiServer.RegisterReadHandler((*sunreachv1.ReadRequest_GetItemHistory)(nil), server.ReadHandler{Read: service.ReadItemHistory, Resource: limits.ItemQueries})
}
