package architecture

import (
	"io/fs"
	"strings"
	"testing"
)

const moduleDirectory = "../../.."

// readFiles returns the contents of the files whose names end with suffix, except for hidden, installed and built ones.
func readFiles(t *testing.T, module fs.FS, suffix string) map[string][]byte {
	files := map[string][]byte{}
	err := fs.WalkDir(module, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || isWithin(entry.Name(), "node_modules", "bin", "obj", "dist")):
			return fs.SkipDir
		case !entry.IsDir() && strings.HasSuffix(name, suffix):
			files[name], err = fs.ReadFile(module, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
