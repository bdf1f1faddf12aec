package architecture

import (
	"compress/gzip"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"testing"
)

// The compiler matches a profile by function name, and silently ignores the functions of a package that has moved.
func TestReleaseProfileNamesExistingPackages(t *testing.T) {
	module := os.DirFS(moduleDirectory)
	file, err := module.Open("cmd/sunreach/node.pgo")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	profile, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	var directories []string
	for _, match := range regexp.MustCompile(regexp.QuoteMeta(modulePrefix)+`(internal/[a-z0-9/]+)\.`).FindAllSubmatch(profile, -1) {
		directories = append(directories, string(match[1]))
	}
	if slices.Sort(directories); !slices.Contains(directories, "internal/economy") {
		t.Error("the profile has no function of internal/economy")
	}
	for _, directory := range slices.Compact(directories) {
		if _, err := fs.Stat(module, directory); err != nil {
			t.Errorf("the profile names directory=%s; collect a new one as in journal/write-path.md: %v", directory, err)
		}
	}
}
