package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
	"github.com/sulvane/sunreach/internal/service/archive"
)

func TestTimeArgumentTakesEveryPrintedForm(t *testing.T) {
	expected := time.Date(2027, 1, 10, 11, 26, 17, 767e6, time.UTC)
	for text, isValid := range map[string]bool{
		"2027-01-10T11:26:17.767Z": true, "2027-01-10 11:26:17.767 UTC": true, "2027-01-10 12:26:17.767000+01:00": true, "1799580377767000": true,
		"2027-01-10 11:26:17.767": false, "2027-01-10 11:26:17.767 CET": false, "1799580377767": false, "": false,
	} {
		var parsed commandLine
		_, err := kong.Must(&parsed, listParserOptions()...).Parse([]string{"restore", "archive.toml", "--time=" + text})
		if isValid && (err != nil || !parsed.Restore.Time.Equal(expected)) || !isValid && (err == nil || !strings.Contains(err.Error(), "--time")) {
			t.Errorf("--time=%q gives time=%v and error=%v, expected is_valid=%t", text, parsed.Restore.Time, err, isValid)
		}
	}
}

func TestArchiveEnableKeepsTheServerOfABucket(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
		t.Setenv(name, "")
	}
	expected := objectstore.Config{Location: "s3://bucket/first", Endpoint: "http://127.0.0.1:1", Region: "eu-west-1", AccessKeyID: "a", SecretAccessKey: "b"}
	settings := archive.Settings{Config: expected}
	expected.Location = "s3://bucket/second"
	if err := (&archiveFlags{}).enableAt(expected.Location)(&settings); err != nil || settings.Config != expected {
		t.Errorf("config=%+v and error=%v, expected %+v", settings.Config, err, expected)
	}
	if err := (&archiveFlags{Endpoint: "http://127.0.0.1:2"}).enableAt(expected.Location)(&settings); err == nil {
		t.Error("another endpoint has got the previous access key")
	}
}

func TestArchiveEnableRefusesTemporaryCredentials(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
		t.Setenv(name, "a")
	}
	if err := (&archiveFlags{}).enableAt("s3://bucket")(&archive.Settings{}); err == nil || !strings.Contains(err.Error(), "AWS_SESSION_TOKEN") {
		t.Errorf("error = %v, expected one that names AWS_SESSION_TOKEN", err)
	}
}

func TestDeploymentFilesAllowAnArchive(t *testing.T) {
	for name, pattern := range map[string]string{
		"Containerfile":    `(?s)FROM scratch.*\nCOPY [^\n]*ca-certificates.crt /etc/ssl/certs/\n`,
		"sunreach.service": `\nReadWritePaths=-/mnt/sunreach-archive\n`,
	} {
		if content, err := os.ReadFile("../../deploy/" + name); !regexp.MustCompile(pattern).Match(content) {
			t.Errorf("%s does not match %s; error = %v", name, pattern, err)
		}
	}
}
