package architecture

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const (
	maxPageWordCount   = 3000
	maxReadmeWordCount = 900
)

var (
	codeBlockPattern    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	linkPattern         = regexp.MustCompile(`\]\(([^)#: ]*)(?:#([^) ]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^a-z0-9 _-]`)
	citedTestPattern    = regexp.MustCompile("`(Test[A-Z]\\w+)`")
	declaredTestPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func listAnchors(page []byte) (anchors []string) {
	for _, match := range headingPattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(page, nil), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return anchors
}

func findBrokenLinks(module fs.FS, name string, page []byte) (problems []string) {
	for _, match := range linkPattern.FindAllStringSubmatch(string(codeBlockPattern.ReplaceAll(page, nil)), -1) {
		target, anchor := name, match[2]
		if match[1] != "" {
			target = path.Join(path.Dir(name), match[1])
		}
		_, err := fs.Stat(module, target)
		if contents, _ := fs.ReadFile(module, target); err != nil || anchor != "" && !slices.Contains(listAnchors(contents), anchor) {
			problems = append(problems, fmt.Sprintf("%s has the broken link %s", name, match[0][1:]))
		}
	}
	return problems
}

// findDocumentProblems checks the links of every page. The journal and the changelog describe the past, so they
// may be long and may name deleted tests.
func findDocumentProblems(t *testing.T, module fs.FS) (problems []string) {
	declaredTests := map[string]bool{}
	for _, source := range readFiles(t, module, "_test.go") {
		for _, match := range declaredTestPattern.FindAllSubmatch(source, -1) {
			declaredTests[string(match[1])] = true
		}
	}
	for name, page := range readFiles(t, module, ".md") {
		problems = append(problems, findBrokenLinks(module, name, page)...)
		limit := maxPageWordCount
		if name == "README.md" {
			limit = maxReadmeWordCount
		} else if !isWithin(name, "docs") {
			continue
		}
		if wordCount := len(strings.Fields(string(page))); wordCount > limit {
			problems = append(problems, fmt.Sprintf("%s has word_count=%d, expected at most %d", name, wordCount, limit))
		}
		for _, match := range citedTestPattern.FindAllSubmatch(page, -1) {
			if !declaredTests[string(match[1])] {
				problems = append(problems, fmt.Sprintf("%s names %s, which does not exist", name, match[1]))
			}
		}
	}
	slices.Sort(problems)
	return problems
}

func TestDocumentsAreShortAndTheirReferencesExist(t *testing.T) {
	t.Parallel()
	for _, problem := range findDocumentProblems(t, os.DirFS(moduleDirectory)) {
		t.Error(problem)
	}
}

func TestJournalIndexLinksEveryEntry(t *testing.T) {
	t.Parallel()
	entries := readFiles(t, os.DirFS(moduleDirectory+"/journal"), ".md")
	for name := range entries {
		index := path.Join(path.Dir(name), "README.md")
		if name != index && !strings.Contains(string(entries[index]), "("+path.Base(name)+")") {
			t.Errorf("journal/%s does not link %s", index, path.Base(name))
		}
	}
}

func TestEachDocumentProblemIsDetected(t *testing.T) {
	t.Parallel()
	problems := findDocumentProblems(t, fstest.MapFS{
		"README.md":      {Data: []byte("[a](docs/page.md#a-heading) [b](docs/page.md#other) [c](absent.md) `TestPresent` `TestAbsent`")},
		"docs/page.md":   {Data: []byte("# A heading\n" + strings.Repeat("word ", maxPageWordCount))},
		"sample_test.go": {Data: []byte("func TestPresent(")},
	})
	if len(problems) != 4 {
		t.Errorf("problems = %q, expected 4", problems)
	}
}

// The README may shorten an ID such as disks-2-history-only-in-a-discarded-replica to its number.
func TestEveryExpectedFailureIsAKnownIssue(t *testing.T) {
	t.Parallel()
	module, bugCount := os.DirFS(moduleDirectory), 0
	pages, pattern := readFiles(t, module, ".md"), regexp.MustCompile(`expectedfailure\.\w+\([\w.]+, "([a-z]+-\d+|[^"]+)`)
	for name, source := range readFiles(t, module, "_test.go") {
		for _, match := range pattern.FindAllSubmatch(source, -1) {
			bugCount++
			for _, page := range []string{"README.md", "docs/known-issues.md"} {
				if !regexp.MustCompile(`\b` + regexp.QuoteMeta(string(match[1])) + `\b`).Match(pages[page]) {
					t.Errorf("%s expects bug %s, which %s does not list", name, match[1], page)
				}
			}
		}
	}
	if bugCount == 0 {
		t.Error("no expected failure was found")
	}
}
