package main

import (
	"strings"
	"testing"
)

func TestOnlyTheUntestedBoundarySurvives(t *testing.T) {
	var output strings.Builder
	if err := mutatePackages(t.Context(), options{jobCount: 2, memoryLimitMiB: 4096}, []string{"./testdata/sample"}, &output); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"survived sample.go:4:59: <= becomes < in price <= balance\n",
		"mutants=3 uncovered=1 sampled=2 killed=1 timed_out=0 survived=1 invalid=0\n",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("expected %q in:\n%s", expected, output.String())
		}
	}
}
