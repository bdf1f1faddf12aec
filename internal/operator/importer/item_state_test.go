package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestItemStateColumns(t *testing.T) {
	t.Parallel()
	for fields, expected := range map[string]string{
		`sunblade,1,old,level=55 fire=-3,TRUE`: `"old" map[fire:-3 level:55] true`,
		`sunblade,1,,"fire=-3, level=55",0`:    `"" map[fire:-3 level:55] false`,
		`sunblade,1,old,NULL,\N`:               `"old" map[] false`,
		`gold,1,,,false`:                       `"" map[] false`,
		`gold,1,,level=1,`:                     `cannot have properties "level=1"`,
		`gold,1,,,1`:                           `cannot have soulbound "1"`,
		`sunblade,1,,level=1.5,`:               `property "level=1.5" must be NAME=INTEGER`,
		`sunblade,1,,level=1 level=2,`:         `property "level" is repeated`,
		`sunblade,1,,,bound`:                   `soulbound "bound" must be true, false, 1 or 0`,
	} {
		var actual string
		importer := newRecorder()
		submit := importer.Submit
		importer.Submit = func(region topology.RegionID, call *client.Call) {
			for _, amount := range call.Write.GetMint().GetAmounts() {
				actual = fmt.Sprintf("%q %v %t", amount.Attributes, amount.Properties, amount.Soulbound)
			}
			submit(region, call)
		}
		if _, err := importer.importText(t, "player,asset,quantity,attributes,properties,soulbound\neurope:1,"+fields+"\n"); err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("the fields %s give %s, expected %s", fields, actual, expected)
		}
	}
}
