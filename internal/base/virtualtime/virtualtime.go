// Package virtualtime runs tests in the virtual time of package testing/synctest.
package virtualtime

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test with GOMAXPROCS=1, so t must not be a parallel test.
// In Go 1.26 the timers of a synctest bubble share one context of the race
// detector, which crashes if two threads run expired timers at once.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
