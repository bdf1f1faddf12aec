// Package expectedfailure marks the tests of open bugs. Such a test runs with all
// others. It passes an error that describes the wrong behavior, or nil if it has
// seen the promised one. A failure of its setup fails the test as usual.
package expectedfailure

import "testing"

// Require is for a deterministic test. It fails once the bug no longer shows, so
// that the fix also turns the test into an ordinary one.
func Require(t testing.TB, bugID string, failure error) {
	t.Helper()
	if failure == nil {
		t.Errorf("bug %s does not show: make this an ordinary test, and remove the bug from the known issues in README.md and docs/known-issues.md", bugID)
		return
	}
	Allow(t, bugID, failure)
}

// Allow is for a test in which the bug depends on scheduling or on the machine. It logs either outcome.
func Allow(t testing.TB, bugID string, failure error) {
	t.Helper()
	if failure == nil {
		t.Logf("bug %s did not show in this run", bugID)
		return
	}
	t.Logf("expected failure, bug %s: %v", bugID, failure)
}
