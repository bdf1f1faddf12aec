package apply

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// A third region is a minute fast, so both leads include the delay of its messages.
func TestDateSettingIgnoresOffsetWithinMessageDelays(t *testing.T) {
	const decidedAt = hlc.Timestamp(1e15)
	ownLead := hlc.Timestamp(0).Add(time.Minute)
	for offset, expected := range map[time.Duration]time.Duration{150 * time.Millisecond: 0, -150 * time.Millisecond: 0, time.Second: time.Second, -time.Second: -time.Second} {
		context := Context{ConnectedLead: ConnectedLead{measurement: leadMeasurement{ownLead, 1, decidedAt}}}
		origin := SettingOrigin{decidedAt, DecisionLead{leadMeasurement{ownLead.Add(offset), 1, decidedAt}, ownLead.Add(offset)}}
		if actual := context.DateSetting(origin).Sub(decidedAt); actual != expected {
			t.Errorf("offset=%s: correction = %s, expected %s", offset, actual, expected)
		}
	}
}
