package main

import "testing"

func TestDirectoryFlagPrevailsOverTheProfileVariable(t *testing.T) {
	t.Setenv("SUNREACH_PROFILE", "production.toml")
	for flags, expected := range map[string]string{"": "production.toml", "-d staging": "", "--directory staging": "", "-d staging --profile other.toml": "other.toml"} {
		parsed, err := parseCommandLine(t, "player grant europe:1 gold=1 "+flags)
		if actual := parsed.Player.Grant.Profile; err != nil || actual != expected {
			t.Errorf("with %q: profile = %q, error = %v, expected %q", flags, actual, err, expected)
		}
	}
	if parsed, err := parseCommandLine(t, "audit -d staging"); err != nil || parsed.Audit.Profile != "" {
		t.Errorf("audit has profile = %q, error = %v, expected that of the directory", parsed.Audit.Profile, err)
	}
}
