// Package module is the contract between economy.State and the packages that
// have the rules. A module owns its records, and returns its Handlers.
package module

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// Services is what a module may use. Modules embed it.
type Services struct {
	*apply.Context
	Holdings *holdings.Holdings
	Holds    *holds.Table
	Messages *message.Sender
}

// NewServices returns the services of one replica, and registers their records.
func NewServices(context *apply.Context) Services {
	shardHoldings := holdings.New(context)
	messages := message.NewSender(context, shardHoldings)
	return Services{context, shardHoldings, holds.NewTable(context, shardHoldings, messages), messages}
}

// Operation has the steps of one operation. One that the player's shard decides
// has only Execute. Any other has Reserve and Settle, and Decide unless it only
// broadcasts a setting.
type Operation struct {
	// Execute runs on the player's shard, after the checks of the operation's
	// descriptor. player is nil only if the descriptor permits that. It changes
	// the state only if it returns CodeOK.
	Execute func(request *command.Command, player *holdings.Player) command.Result
	// Reserve is Execute for an operation that becomes CodePending instead, through Holds.
	Reserve func(request *command.Command, player *holdings.Player) command.Result
	// Decide runs on the shard that owns the request's target. It either returns a
	// rejection, which is sent with the request's amounts, or returns
	// command.Passed and is responsible for the settlement.
	Decide func(request *message.Request) command.Result
	// Settle applies each settlement of the hold, on the player's shard.
	Settle func(hold *holds.Hold, settlement *message.Settlement)
}

// Handlers is everything that State dispatches to one module. Each key belongs
// to one module. An error means that a message is malformed.
type Handlers struct {
	Operations map[command.Operation]Operation
	Credits    map[message.CreditKind]func(credit *message.Credit) error
	Notices    map[message.Kind]func(notice *message.Notice) error
	// Settings get a setting without its kind.
	Settings map[message.SettingKind]func(setting []byte) error
	// Superseding gets a setting that Settings has applied. It returns the prevailing version if its value is not the setting's, and otherwise zero.
	// See message.Settlement.SupersededBy.
	Superseding map[message.SettingKind]func(setting []byte) hlc.Timestamp
	// Timers get the ID of a due timer, which they must remove or replace.
	Timers map[uint8]func(id uint64)
	// SendSettings, if set, gives the shards of an added region what this shard has broadcast without them.
	SendSettings func(destinations []topology.ShardID)
}

// Module is a package of rules.
type Module interface {
	ListHandlers() Handlers
}

// EscrowHolder is a Module whose records hold value.
type EscrowHolder interface {
	// VisitEscrow visits all of that value. A Quantity may be zero.
	VisitEscrow(visit func(holdings.Holding))
}
