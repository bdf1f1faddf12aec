package economy

import (
	"cmp"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// The first byte of a broadcast setting.
const (
	settingCatalog = iota + 1
	settingSwitch
	settingDrop
)

// switchValue is a last-writer-wins register, so any region can change a
// switch during a partition, and all converge after it.
type switchValue struct {
	isEnabled bool
	timestamp hlc.Timestamp
	writer    topology.ShardID
}

// switchSet is keyed by the feature's byte, followed by the reason if it has one.
type switchSet map[string]switchValue

func appendSwitchKey(buffer []byte, feature command.Feature, reason []byte) []byte {
	if buffer = append(buffer, byte(feature)); feature == command.FeatureMintReason {
		buffer = append(buffer, reason...)
	}
	return buffer
}

// isBlocked reports whether a switch disables request. Cancellations and
// claims, which only return a player's own assets, are never blocked.
func (w switchSet) isBlocked(request *command.Command) bool {
	if len(w) == 0 {
		return false
	}
	var feature command.Feature
	switch request.Operation {
	case command.OperationTransfer:
		feature = command.FeatureTransfers
	case command.OperationCreateListing, command.OperationBuy, command.OperationBid, command.OperationBuyDrop,
		command.OperationOpenTrade, command.OperationOfferTrade, command.OperationConfirmTrade:
		feature = command.FeatureTrading
	case command.OperationMint, command.OperationExchange:
		if len(request.Credits) > 0 {
			feature = command.FeatureMintReason
		}
	}
	var buffer [1 + command.MaxReasonSizeBytes]byte
	value, isSet := w[string(appendSwitchKey(buffer[:0], feature, request.Reason))]
	return isSet && !value.isEnabled
}

func (v switchValue) append(buffer []byte) []byte {
	return appendIntegers(wire.AppendBool(buffer, v.isEnabled), uint64(v.timestamp), uint64(v.writer))
}

func readSwitchValue(decoder *wire.Decoder) switchValue {
	return switchValue{decoder.ReadBool(), hlc.Timestamp(decoder.ReadUvarint()), topology.ShardID(decoder.ReadUvarint())}
}

func formatSwitchRecordKey(key string) []byte {
	return append([]byte{kv.SpaceState, recordSwitch}, key...)
}

func (s *State) executeSetSwitch(request *command.Command, operator *playerRow) command.Result {
	key := appendSwitchKey(nil, request.Feature, request.Reason)
	value := switchValue{request.IsEnabled, max(s.clock.Timestamp, s.switches[string(key)].timestamp+1), s.shard}
	return s.executeBroadcast(request, operator, 0, value.append(wire.AppendBytes([]byte{settingSwitch}, key)))
}

// executeUpdateCatalog runs on one shard only, whose channels keep updates in
// order. Two writers could give one asset ID two meanings.
func (s *State) executeUpdateCatalog(request *command.Command, operator *playerRow) command.Result {
	if s.shard != s.layout.GetPlayerShard(topology.PlayerID{}) {
		return newResult(command.CodeInvalidArgument)
	}
	if next, err := catalog.Decode(request.Text); err != nil || s.catalog.CheckUpdate(next) != nil {
		return newResult(command.CodeInvalidCatalog)
	}
	return s.executeBroadcast(request, operator, 0, append([]byte{settingCatalog}, request.Text...))
}

func (s *State) applySetting(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	switch decoder.ReadUint8() {
	case settingCatalog:
		s.checkpoint.next.Set(catalogKey, setting[1:])
		return s.installCatalog(setting[1:])
	case settingSwitch:
		key, value := string(decoder.ReadBytes()), readSwitchValue(&decoder)
		if current := s.switches[key]; cmp.Or(cmp.Compare(value.timestamp, current.timestamp), cmp.Compare(value.writer, current.writer)) > 0 {
			s.switches[key] = value
			s.checkpoint.next.Set(formatSwitchRecordKey(key), value.append(nil))
		}
	case settingDrop:
		if definition := s.readDropDefinition(&decoder); decoder.Err() == nil {
			s.learnDrop(definition)
		}
	default:
		decoder.Fail()
	}
	return decoder.Err()
}

func (s *State) installCatalog(encoded []byte) error {
	decoded, err := catalog.Decode(encoded)
	if err != nil {
		return err
	}
	s.catalog, s.currencies = decoded, nil
	for _, asset := range decoded.ListAssets() {
		if asset.Kind == catalog.KindCurrency {
			s.currencies = append(s.currencies, asset.ID)
		}
	}
	rules := decoded.GetRules()
	s.ledger.SetRetention(rules.LedgerRetention, rules.LedgerSizeLimitBytes)
	s.keys.SetRetention(rules.KeyRetention)
	return nil
}
