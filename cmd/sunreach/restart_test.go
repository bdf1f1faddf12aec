package main

import "testing"

func TestSkipVersionMustIdentifyABinary(t *testing.T) {
	t.Parallel()
	newShell(t).expectFailure("restart --skip-version (devel) -- true", "does not identify a binary")
}
