package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

var (
	linkedScriptPattern = regexp.MustCompile(`e2e/(scenarios/[\w/.-]+\.py)`)
	// linkedTestPattern captures the name of a Go test and the path of its file.
	linkedTestPattern = regexp.MustCompile("\\[`(Test\\w+)`\\]\\(([\\w/]+_test\\.go)\\)")
)

// readKnownIssues returns the last section of the README.
func readKnownIssues(t *testing.T) string {
	page, err := os.ReadFile("../README.md")
	testcheck.RequireNoError(t, err)
	_, section, isFound := strings.Cut(string(page), "\n## Known issues\n")
	if !isFound || strings.Contains(section, "\n## ") {
		t.Fatal(`README.md: expected "Known issues" as the last section`)
	}
	return section
}

func TestKnownIssuesAndExpectedFailuresNameTheSameScripts(t *testing.T) {
	scriptPaths, err := filepath.Glob("scenarios/*/*.py")
	testcheck.RequireNoError(t, err)
	markerPattern := regexp.MustCompile(`(?m)^# (expected|intermittent)-failure`)
	var linkedPaths []string
	for _, match := range linkedScriptPattern.FindAllStringSubmatch(readKnownIssues(t), -1) {
		linkedPaths = append(linkedPaths, match[1])
		if !slices.Contains(scriptPaths, match[1]) {
			t.Errorf("README.md links %s, which does not exist", match[1])
		}
	}
	for _, path := range scriptPaths {
		source, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		if isMarked, isLinked := markerPattern.Match(source), slices.Contains(linkedPaths, path); isMarked != isLinked {
			t.Errorf("%s: has an expected failure: %t; is linked in README.md: %t", path, isMarked, isLinked)
		}
	}
}

func TestEveryKnownIssueHasATest(t *testing.T) {
	for line := range strings.Lines(readKnownIssues(t)) {
		if !strings.HasPrefix(line, "|") || strings.HasPrefix(line, "| When |") || strings.HasPrefix(line, "|---") {
			continue
		}
		cells := strings.Split(strings.Trim(line, "| \n"), "|")
		if cell := cells[len(cells)-1]; !linkedScriptPattern.MatchString(cell) && !linkedTestPattern.MatchString(cell) {
			t.Errorf("issue %q: expected a link to a script or a Go test, actual %q", cells[0], cell)
		}
	}
}

// listExpectedFailures returns the tests in the file at path that call a known-issue function of testcheck,
// directly or through other functions of that file.
func listExpectedFailures(t *testing.T, path string) (testNames []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
	testcheck.RequireNoError(t, err)
	callersByName := map[string][]string{}
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
			for node := range ast.Preorder(function) {
				if identifier, isIdentifier := node.(*ast.Ident); isIdentifier {
					callersByName[identifier.Name] = append(callersByName[identifier.Name], function.Name.Name)
				}
			}
		}
	}
	names := []string{"ExpectKnownIssue", "TolerateKnownIssue"}
	for nameIndex := 0; nameIndex < len(names); nameIndex++ {
		for _, caller := range callersByName[names[nameIndex]] {
			if !slices.Contains(names, caller) {
				names = append(names, caller)
			}
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "Test") })
}

func TestKnownIssuesAndExpectedFailuresNameTheSameGoTests(t *testing.T) {
	unmatchedLinks := map[string]bool{}
	for _, match := range linkedTestPattern.FindAllStringSubmatch(readKnownIssues(t), -1) {
		unmatchedLinks[match[2]+": "+match[1]] = true
	}
	for _, root := range []string{"cmd", "e2e", "internal"} {
		testcheck.RequireNoError(t, fs.WalkDir(os.DirFS(".."), root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			for _, name := range listExpectedFailures(t, filepath.Join("..", path)) {
				if !unmatchedLinks[path+": "+name] {
					t.Errorf("%s: %s is an expected failure, but README.md does not link it", path, name)
				}
				delete(unmatchedLinks, path+": "+name)
			}
			return nil
		}))
	}
	for link := range unmatchedLinks {
		t.Errorf("README.md links %s, which is not an expected failure", link)
	}
}
