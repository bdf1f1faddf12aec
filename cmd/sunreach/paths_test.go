package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestURLIsRefusedAsAPath(t *testing.T) {
	t.Parallel()
	// Each URL is on the loopback interface, and no command may use it.
	const url = "s3://127.0.0.1/name"
	sunreach := newShell(t)
	for _, commandLine := range []string{
		"backup URL", "restore URL", "restore . --directory URL", "init --directory URL", "dev -d URL", "status --profile URL", "ledger export --cursor-file URL",
		"ledger events europe:1 --cursor-file URL", "bench --report URL", "bench --history URL", "bench --keep URL",
	} {
		sunreach.expectFailure(strings.Replace(commandLine, "URL", url, 1), `="`+url+`" is a URL`)
	}
	for _, commandLine := range []string{"import URL", "catalog update URL", "node --config URL"} {
		sunreach.expectFailure(strings.Replace(commandLine, "URL", url, 1), "no such file")
	}
	configPath := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(configPath, []byte("format_version = 1\nnode_id = 1\ndata_directory = '"+url+"'"), 0o600); err != nil {
		t.Fatal(err)
	}
	sunreach.expectFailure("node --config "+configPath, "is a URL")
	if entries, err := os.ReadDir(sunreach.directory); err != nil || len(entries) > 0 {
		t.Errorf("the commands created %v, with error=%v; expected nothing", entries, err)
	}
}
