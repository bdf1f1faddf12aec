package settings

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordSwitch = 'w'

// switchValue is a last-writer-wins register, so any region can change a
// switch during a partition, and all converge after it.
type switchValue struct {
	isEnabled bool
	version   hlc.Timestamp
	writer    topology.ShardID
	// hasControlVersion says that version is from the request, so any writer may execute the same control again.
	hasControlVersion bool
}

// switchTagControlVersion ends a value that has hasControlVersion.
const switchTagControlVersion = 1

// getRank orders the values of one version. The rank of a caller's version does not depend on its writer, and "off" has the highest.
func (v switchValue) getRank() int {
	switch {
	case !v.hasControlVersion:
		return int(v.writer)
	case v.isEnabled:
		return math.MaxUint16 + 1
	default:
		return math.MaxUint16 + 2
	}
}

func (v switchValue) prevailsOver(other switchValue) bool {
	return cmp.Or(cmp.Compare(v.version, other.version), cmp.Compare(v.getRank(), other.getRank())) > 0
}

// switchSet is keyed by the feature's byte, followed by the reason if it has one.
type switchSet map[string]switchValue

func appendSwitchKey(buffer []byte, feature command.Feature, reason []byte) []byte {
	if buffer = append(buffer, byte(feature)); feature == command.FeatureMintReason {
		buffer = append(buffer, reason...)
	}
	return buffer
}

// IsBlocked reports whether the switch of its descriptor disables request.
func (r *Registers) IsBlocked(request *command.Command) bool {
	return len(r.switches) > 0 && r.switches.isBlocked(request)
}

func (w switchSet) isBlocked(request *command.Command) bool {
	feature := request.Operation.GetDescriptor().Feature
	if feature == command.FeatureMintReason && len(request.Credits)+len(request.Updates) == 0 {
		return false
	}
	var buffer [1 + command.MaxReasonSizeBytes]byte
	value, isSet := w[string(appendSwitchKey(buffer[:0], feature, request.Reason))]
	return isSet && !value.isEnabled
}

func (r *Registers) reserveSwitch(request *command.Command, operator *holdings.Player) command.Result {
	key := appendSwitchKey(nil, request.Feature, request.Reason)
	prevailing, replacedVersion := r.switches[string(key)], hlc.Timestamp(0)
	if prevailing.isEnabled != request.IsEnabled {
		replacedVersion = prevailing.version
	}
	version, result := r.ChooseControlVersion(request, prevailing.version, replacedVersion)
	if result.Code != 0 {
		return result
	}
	value := switchValue{request.IsEnabled, version, r.Shard, !apply.MayChooseControlVersion(request)}
	parameters := fmt.Sprintf("enabled=%t feature=%s", request.IsEnabled, request.Feature)
	if request.Feature == command.FeatureMintReason {
		parameters += " reason=" + string(request.Reason)
	}
	return r.Holds.Broadcast(request, operator, 0, parameters, r.encodeSwitch(key, value))
}

func (r *Registers) encodeSwitch(key []byte, value switchValue) []byte {
	setting := value.append(encodeSwitchPrefix(key))
	if IsTradingSwitch(setting) {
		return r.AppendTradingHistory(setting)
	}
	return setting
}

func (r *Registers) applySwitch(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	key, value := string(decoder.ReadBytes()), readSwitchValue(&decoder)
	isNewer := value.prevailsOver(r.switches[key])
	r.reportTradingChange(key, value, isNewer, &decoder)
	if isNewer {
		r.switches[key] = value
		r.Records.Next.Set(formatSwitchRecordKey(key), value.append(nil))
		if r.ReportTradingSwitch(); !r.Superseded.OmitsSettingRelay {
			RelayControl(r.Services, value.writer, message.SettingSwitch, setting)
		}
	}
	return decoder.Err()
}

// sendSwitches implements module.Handlers.SendSettings. A new shard's genesis has the catalog.
func (r *Registers) sendSwitches(destinations []topology.ShardID) {
	for _, key := range slices.Sorted(maps.Keys(r.switches)) {
		r.Messages.SendSetting(destinations, r.encodeSwitch([]byte(key), r.switches[key]))
	}
}

// findSupersedingVersion implements module.Handlers.Superseding.
func (r *Registers) findSupersedingVersion(setting []byte) hlc.Timestamp {
	decoder := wire.NewDecoder(setting)
	if prevailing, value := r.switches[string(decoder.ReadBytes())], readSwitchValue(&decoder); prevailing.isEnabled != value.isEnabled {
		return prevailing.version
	}
	return 0
}

// IsTradingSwitch reports whether setting, the payload of a message.KindSetting, sets the trading switch.
func IsTradingSwitch(setting []byte) bool {
	return bytes.HasPrefix(setting, encodeSwitchPrefix(appendSwitchKey(nil, command.FeatureTrading, nil)))
}

func encodeSwitchPrefix(key []byte) []byte {
	return wire.AppendBytes([]byte{byte(message.SettingSwitch)}, key)
}

// ReportTradingSwitch calls OnTradingSwitch.
func (r *Registers) ReportTradingSwitch() {
	value, isSet := r.switches[string(appendSwitchKey(nil, command.FeatureTrading, nil))]
	r.OnTradingSwitch(!isSet || value.isEnabled, value.version)
}

// Switch is a switch that has been set.
type Switch struct {
	Feature   command.Feature
	Reason    string
	IsEnabled bool
	ChangedAt hlc.Timestamp
}

// ListSwitches returns the shard's switches, in no order.
func (r *Registers) ListSwitches() (switches []Switch) {
	for key, value := range r.switches {
		switches = append(switches, Switch{command.Feature(key[0]), key[1:], value.isEnabled, value.version})
	}
	return switches
}

func (v switchValue) append(buffer []byte) []byte {
	if buffer = records.AppendIntegers(wire.AppendBool(buffer, v.isEnabled), uint64(v.version), uint64(v.writer)); v.hasControlVersion {
		buffer = append(buffer, switchTagControlVersion)
	}
	return buffer
}

func readSwitchValue(decoder *wire.Decoder) switchValue {
	return switchValue{decoder.ReadBool(), hlc.Timestamp(decoder.ReadUvarint()), topology.ShardID(decoder.ReadUvarint()), decoder.SkipTag(switchTagControlVersion)}
}

func formatSwitchRecordKey(key string) []byte {
	return append([]byte{kv.SpaceState, recordSwitch}, key...)
}

func (w switchSet) LoadRecord(key []byte, decoder *wire.Decoder) {
	w[string(key)] = readSwitchValue(decoder)
}

// BeginCheckpoint has nothing to add, because applySwitch writes each change.
func (w switchSet) BeginCheckpoint(*kv.Batch) {}

func (w switchSet) VisitRecords(visit func(key, value []byte)) {
	for key, value := range w {
		visit(formatSwitchRecordKey(key), value.append(nil))
	}
}
