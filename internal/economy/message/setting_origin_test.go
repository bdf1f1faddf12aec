package message

import "testing"

func TestReadSettingRejectsWrongLeadSize(t *testing.T) {
	for _, leadSizeBytes := range []uint64{1, 3} {
		notice := Notice{Kind: KindSetting, Payload: []byte{byte(SettingFreeze), settingTagLead}, Arguments: Arguments{Unsigned: leadSizeBytes}}
		if _, _, err := notice.ReadSetting(); err == nil {
			t.Errorf("lead_size_bytes=%d: ReadSetting returned no error", leadSizeBytes)
		}
	}
}
