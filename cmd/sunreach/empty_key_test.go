package main

import (
	"errors"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEmptyKeyIsAnError(t *testing.T) {
	if err := (&playerAbandonCommand{playerArgument: playerArgument{Player: "europe:1"}}).Run(t.Context()); !errors.Is(err, errEmptyKey) {
		t.Errorf("player abandon: error=%v, expected %v", err, errEmptyKey)
	}
	for key, expected := range map[string]error{"": errEmptyKey, "ticket-1": nil} {
		_, err := kong.Must(&commandLine{}, listParserOptions()...).Parse([]string{"player", "grant", "europe:1", "gold=1", "--key", key})
		if !errors.Is(err, expected) {
			t.Errorf("player grant --key %q: error=%v, expected %v", key, err, expected)
		}
	}
}
