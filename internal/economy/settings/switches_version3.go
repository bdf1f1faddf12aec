package settings

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// Under format.Version3 every message with the trading switch ends with its sender's history of that switch. Later rules ignore it.

// TradingChange is a value of the trading switch.
type TradingChange struct {
	Timestamp hlc.Timestamp
	IsEnabled bool
	// IsLocal says that this region has set the value, and that it replaces the shard's current one.
	IsLocal bool
	// History has the changes that its sender knew of. It is empty before format.Version3.
	History *wire.Decoder
}

type tradingHistoryHooks struct {
	// OnTradingChange is told every change of that switch that arrives, also a superseded one. It is set before the first entry.
	OnTradingChange func(TradingChange)
	// AppendTradingHistory appends the History of a TradingChange. It is set at the same time.
	AppendTradingHistory func(buffer []byte) []byte
}

// EncodeTradingSwitch returns the value and the history of the trading switch, or nil if it has never been set.
func (r *Registers) EncodeTradingSwitch() []byte {
	key := appendSwitchKey(nil, command.FeatureTrading, nil)
	if value, isSet := r.switches[string(key)]; isSet {
		return r.encodeSwitch(key, value)
	}
	return nil
}

// MergeTradingSwitch applies the result of another shard's EncodeTradingSwitch.
func (r *Registers) MergeTradingSwitch(setting []byte) error {
	if len(setting) == 0 {
		return nil
	}
	return r.applySwitch(setting[1:])
}

// ReportLastTradingChange calls OnTradingChange for the current value, if the switch has been set.
// Without it an earlier "off" that arrives after the upgrade to format.Version3 would have no end.
func (r *Registers) ReportLastTradingChange() {
	if value, isSet := r.switches[string(appendSwitchKey(nil, command.FeatureTrading, nil))]; isSet {
		r.OnTradingChange(TradingChange{Timestamp: value.version, IsEnabled: value.isEnabled, History: &wire.Decoder{}})
	}
}

// reportTradingChange calls OnTradingChange if key is that of the trading switch. history has the rest of its message.
func (r *Registers) reportTradingChange(key string, value switchValue, isNewer bool, history *wire.Decoder) {
	if key == string(appendSwitchKey(nil, command.FeatureTrading, nil)) {
		r.OnTradingChange(TradingChange{value.version, value.isEnabled, isNewer && value.writer.Region() == r.Shard.Region(), history})
	}
}
