// Package docs checks the references to the project's documents.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// A target with a colon is an absolute URL.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	// Source files name a page of the manual by its path from the repository root.
	documentPathPattern = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.(?:md|yaml)(?:#[\w-]+)?`)
	sourceNamePattern   = regexp.MustCompile(`\.(go|proto|py|js|ya?ml|toml|env|service|sbatch)$|^(Docker|Make)file$`)
)

func TestReferencesToDocumentsResolve(t *testing.T) {
	require.Empty(t, findBrokenReferences(t, os.DirFS("../..")))
}

func TestBrokenReferencesAreFound(t *testing.T) {
	repository := fstest.MapFS{
		"docs/page.md": {Data: []byte("# The `max_skew` limit, again\n\n```sh\n# comment\n[code](code.md)\n```\n" +
			"[up](../README.md) [self](#the-max_skew-limit-again) [bad](#comment) `f[0](x)`\n")},
		"README.md": {Data: []byte("[directory](docs) [web](https://example.com) ![bad](docs/image.png)\n")},
		"main.go":   {Data: []byte("// See docs/page.md, docs/page.md#other, docs/absent.md and journal/absent.md.\n")},
	}
	require.ElementsMatch(t, []string{
		"docs/page.md: docs/page.md#comment",
		"README.md: docs/image.png",
		"main.go: docs/page.md#other",
		"main.go: docs/absent.md",
		"main.go: journal/absent.md",
	}, findBrokenReferences(t, repository))
}

// findBrokenReferences returns "FILE: TARGET" for each reference to a missing file or heading.
func findBrokenReferences(t *testing.T, repository fs.FS) []string {
	var broken []string
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		if entry.IsDir() && isExcluded(name) {
			return fs.SkipDir
		}
		for _, target := range listTargets(t, repository, name) {
			if !hasTarget(t, repository, target) {
				broken = append(broken, name+": "+target)
			}
		}
		return nil
	}))
	return broken
}

// isExcluded reports whether a directory holds this test's own examples, or may hold installed packages.
func isExcluded(directory string) bool {
	isHidden := directory != "." && strings.HasPrefix(path.Base(directory), ".")
	return isHidden || directory == "bin" || directory == "test/docs"
}

// listTargets returns the references of one file, as paths from the repository root with optional anchors.
func listTargets(t *testing.T, repository fs.FS, name string) []string {
	if sourceNamePattern.MatchString(path.Base(name)) {
		return documentPathPattern.FindAllString(readText(t, repository, name), -1)
	}
	if path.Ext(name) != ".md" {
		return nil
	}
	var targets []string
	prose := codeSpanPattern.ReplaceAllString(readText(t, repository, name), "")
	for _, link := range relativeLinkPattern.FindAllStringSubmatch(prose, -1) {
		if strings.HasPrefix(link[1], "#") {
			targets = append(targets, name+link[1])
		} else {
			targets = append(targets, path.Join(path.Dir(name), link[1]))
		}
	}
	return targets
}

// hasTarget reports whether target's file exists, and has a heading from which GitHub derives target's anchor.
func hasTarget(t *testing.T, repository fs.FS, target string) bool {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if _, err := fs.Stat(repository, name); err != nil {
		return false
	}
	if !hasAnchor {
		return true
	}
	headings := headingPattern.FindAllStringSubmatch(readText(t, repository, name), -1)
	return slices.ContainsFunc(headings, func(heading []string) bool {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		return strings.ReplaceAll(words, " ", "-") == anchor
	})
}

// readText returns a file's content without its fenced code blocks.
func readText(t *testing.T, repository fs.FS, name string) string {
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}
