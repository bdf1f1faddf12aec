package superseded

import (
	"reflect"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

func TestEachRuleIsInForceUntilItsVersion(t *testing.T) {
	t.Parallel()
	for version := format.Oldest; version <= format.Latest; version++ {
		rules := reflect.ValueOf(SelectRules(version))
		for groupIndex := range rules.NumField() {
			group, expected := rules.Field(groupIndex), version <= format.Oldest+format.Version(groupIndex)
			for index := range group.NumField() {
				if actual := group.Field(index).Bool(); actual != expected {
					t.Errorf("version=%d: %s = %t, expected %t", version, group.Type().Field(index).Name, actual, expected)
				}
			}
		}
	}
}
