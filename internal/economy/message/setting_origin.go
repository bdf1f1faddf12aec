package message

import (
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
)

// From format.Version3 a KindSetting has its apply.SettingOrigin. Arguments.Signed is the
// cell time, and the lead follows the setting in the last Arguments.Unsigned bytes of Payload.

const settingTagLead = 1

// NewSettingNotice returns a KindSetting. origin is zero before format.Version3.
func NewSettingNotice(setting []byte, origin apply.SettingOrigin) Notice {
	payload := origin.Lead.Append(slices.Clip(setting), settingTagLead)
	return Notice{Kind: KindSetting, Payload: payload, Arguments: Arguments{Unsigned: uint64(len(payload) - len(setting)), Signed: int64(origin.CellTime)}}
}

// ReadSetting returns the arguments of NewSettingNotice. setting aliases Payload.
func (n *Notice) ReadSetting() (setting []byte, origin apply.SettingOrigin, err error) {
	if n.Arguments.Unsigned > uint64(len(n.Payload)) {
		return nil, origin, fmt.Errorf("setting has lead_size_bytes=%d, expected at most payload_size_bytes=%d", n.Arguments.Unsigned, len(n.Payload))
	}
	settingSizeBytes := len(n.Payload) - int(n.Arguments.Unsigned)
	decoder := wire.NewDecoder(n.Payload[settingSizeBytes:])
	origin = apply.SettingOrigin{CellTime: hlc.Timestamp(n.Arguments.Signed), Lead: apply.ReadDecisionLead(&decoder, settingTagLead)}
	return n.Payload[:settingSizeBytes], origin, decoder.Err()
}
