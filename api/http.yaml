# The HTTP/JSON routes of the gRPC methods.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: sunreach.v1.EconomyService.Write, post: /v1/write, body: "*"}
    - {selector: sunreach.v1.EconomyService.SendBatch, post: /v1/batch, body: "*"}
    - {selector: sunreach.v1.EconomyService.GetPlayer, get: "/v1/players/{player}"}
    - {selector: sunreach.v1.EconomyService.GetRequestStatus, get: "/v1/players/{player}/requests/{idempotency_key}"}
    - {selector: sunreach.v1.EconomyService.ListPlayerListings, get: "/v1/players/{player}/listings"}
    - {selector: sunreach.v1.EconomyService.ListPlayerBids, get: "/v1/players/{player}/bids"}
    - {selector: sunreach.v1.EconomyService.GetListing, get: "/v1/listings/{listing_id}"}
    - {selector: sunreach.v1.EconomyService.GetDrop, get: "/v1/drops/{drop_id}"}
    - {selector: sunreach.v1.EconomyService.ListDrops, get: /v1/drops}
    - {selector: sunreach.v1.EconomyService.ListDrawEntries, get: "/v1/drops/{drop_id}/entries"}
    - {selector: sunreach.v1.EconomyService.ListDropWinners, get: "/v1/drops/{drop_id}/winners"}
    - {selector: sunreach.v1.EconomyService.GetTrade, get: "/v1/trades/{trade_id}"}
    - {selector: sunreach.v1.EconomyService.GetOrder, get: "/v1/orders/{order_id}"}
    - {selector: sunreach.v1.EconomyService.ListPlayerOrders, get: "/v1/players/{player}/orders"}
    - {selector: sunreach.v1.EconomyService.GetOrderBook, get: "/v1/assets/{asset}/depth"}
    - {selector: sunreach.v1.EconomyService.GetReceipt, get: "/v1/receipts/{receipt_id}"}
    - {selector: sunreach.v1.EconomyService.ListPlayerMail, get: "/v1/players/{player}/mail"}
    - {selector: sunreach.v1.EconomyService.ListTradeInvitations, get: "/v1/players/{player}/invitations"}
    - {selector: sunreach.v1.EconomyService.GetSwitches, get: /v1/switches}
    - {selector: sunreach.v1.EconomyService.ListOperatorActions, get: /v1/operator-actions}
    - {selector: sunreach.v1.EconomyService.ListAssets, get: /v1/catalog}
    - {selector: sunreach.v1.EconomyService.GetRoutes, get: /v1/routes}
    - {selector: sunreach.v1.EconomyService.WatchNode, get: "/v1/nodes/{node_id}/watch"}
    - {selector: sunreach.v1.EconomyService.IssuePlayerToken, post: "/v1/players/{player}/tokens", body: "*"}
    - {selector: sunreach.v1.MarketService.SearchListings, get: /v1/listings}
    - {selector: sunreach.v1.MarketService.GetPriceHistory, get: "/v1/assets/{asset}/prices"}
    - {selector: sunreach.v1.MarketService.GetLeaderboard, get: "/v1/leaderboards/{kind}"}
    - {selector: sunreach.v1.MarketService.WatchListing, get: "/v1/listings/{id}/watch"}
    - {selector: sunreach.v1.MarketService.WatchDrop, get: "/v1/drops/{id}/watch"}
    - {selector: sunreach.v1.AdminService.GetNodeStatus, get: /v1/admin/status}
    - {selector: sunreach.v1.AdminService.GetWorld, get: /v1/admin/world}
    - {selector: sunreach.v1.HistoryService.ListLedgerEntries, get: "/v1/players/{player}/ledger"}
    - {selector: sunreach.v1.HistoryService.GetItemHistory, get: "/v1/items/{serial}"}
    - {selector: sunreach.v1.HistoryService.StreamEvents, post: /v1/events, body: "*"}
    - {selector: sunreach.v1.HistoryService.ExportLedger, get: /v1/ledger}
