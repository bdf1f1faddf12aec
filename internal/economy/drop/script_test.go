package drop_test

import (
	"testing"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// TestDropScripts runs the schedules in testdata/scripts; -rewrite updates their output. Each directive is a world of its
// own, whose input has one step on each line; see economytest/script.go. @N is the time N seconds after that world's start.
func TestDropScripts(t *testing.T) {
	t.Parallel()
	economytest.RunScripts(t, "scripts", func(*economytest.Script) {})
}
