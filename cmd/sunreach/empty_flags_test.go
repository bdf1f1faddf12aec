package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestEmptyFlagIsNotItsDefault(t *testing.T) {
	for command, flags := range map[string][]string{
		"drop create sunblade":   {"--only-region", "--eligibility-asset", "--limit-group", "--weight", "--directory", "--profile", "--address"},
		"ledger export":          {"--region", "--cursor-file"},
		"backup directory":       {"--base"},
		"restore " + t.TempDir(): {"--directory"},
	} {
		for _, flag := range flags {
			if _, err := parseCommandLine(t, command+" "+flag+"="); !strings.Contains(fmt.Sprint(err), flag) {
				t.Errorf("%s %s=: error = %v, expected one that names the flag", command, flag, err)
			}
		}
	}
	if _, err := parseCommandLine(t, "player show europe:1 --page-token="); err != nil {
		t.Errorf("the first page's token has error = %v", err)
	}
}
