// Package settings has the values that operators set for the whole world: the
// feature switches and the catalog. Each shard has a copy, which a broadcast updates.
package settings

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// Registers is the module.
type Registers struct {
	module.Services
	// OnTradingSwitch is told the state of the trading switch. It is set before the first entry.
	OnTradingSwitch func(isEnabled bool, version hlc.Timestamp)
	supersededState
	switches switchSet
	stored   catalogRecords
	parts    catalogParts
}

// NewRegisters returns registers without a catalog, and registers their records.
func NewRegisters(services module.Services) *Registers {
	r := &Registers{Services: services, switches: switchSet{}}
	r.stored.registers = r
	r.Records.Register(recordCatalog, &r.stored)
	r.Records.Register(recordSwitch, r.switches)
	return r
}

// IsRequestBlocked reports whether this shard's switches disable a request with operation that it must decide.
func (r *Registers) IsRequestBlocked(operation command.Operation) bool {
	return len(r.switches) > 0 && r.switches.isBlocked(&command.Command{Operation: operation})
}

// ListHandlers implements module.Module.
func (r *Registers) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationSetSwitch:     {Reserve: r.reserveSwitch, Settle: r.Holds.SettleBroadcast},
			command.OperationUpdateCatalog: {Reserve: r.reserveCatalog, Settle: r.Holds.SettleBroadcast},
		},
		Settings: map[message.SettingKind]func([]byte) error{
			message.SettingCatalog: r.applyCatalog, message.SettingCatalogPatch: r.applyCatalogPatch, message.SettingCatalogPart: r.applyCatalogPart,
			message.SettingSwitch: r.applySwitch,
		},
		Timers:       map[uint8]func(uint64){apply.TimerCatalogPart: r.sendNextPart},
		Superseding:  map[message.SettingKind]func([]byte) hlc.Timestamp{message.SettingSwitch: r.findSupersedingVersion},
		SendSettings: r.sendSwitches,
	}
}
