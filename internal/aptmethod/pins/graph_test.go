package pins

import (
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/testing/testcheck"
)

// buildGraph parses paragraphs of the form "NAME[:ARCHITECTURE] VERSION;FIELD;FIELD". Version 1 is installed.
// Each hash is the package's name.
func buildGraph(t *testing.T, paragraphs []string) *packageGraph {
	var content strings.Builder
	for _, paragraph := range paragraphs {
		fields := strings.Split(paragraph, ";")
		fullName, version, _ := strings.Cut(fields[0], " ")
		name, architecture, _ := strings.Cut(fullName+":amd64", ":")
		fields[0] = "Package: " + name + "\nArchitecture: " + strings.TrimSuffix(architecture, ":amd64") +
			"\nVersion: " + version + "\nSHA256: " + fullName
		if version == "1" {
			fields = append(fields, "Status: install ok installed")
		}
		content.WriteString(strings.Join(fields, "\n") + "\n\n")
	}
	graph := newPackageGraph("amd64", true)
	testcheck.RequireNoError(t, debian.ReadRelatedPackages(strings.NewReader(content.String()), graph.addVersion))
	return graph
}

func TestPlanDecidesAmongAlternatives(t *testing.T) {
	// The candidates of kept and new are withdrawn. The plan has a, and plannedName.
	common := []string{"kept 1", "kept 2", "new 2", "a 1", "substitute 2", "library 1", "library 2"}
	for _, test := range []struct {
		relation, plannedName string
		isBlocked             bool
	}{
		{"Depends: new | substitute", "substitute", false},
		{"Depends: substitute | new", "new", true},
		{"Depends: library (>= 2) | new", "new", true},
		{"Depends: library (>= 2) | new", "library", false},
		{"Depends: kept (>= 2) | substitute", "kept", true},
		{"Depends: kept (>= 2) | substitute", "substitute", false},
		{"Recommends: kept (>= 2) | new", "kept", true},
	} {
		graph := buildGraph(t, append(slices.Clone(common), "a 2;"+test.relation))
		graph.plannedDownloads = map[string]string{"a": "", test.plannedName: ""}
		graph.blockCandidates(func(hash string) bool { return hash == "kept" || hash == "new" })
		if actual := graph.packages["a"].isBlocked; actual != test.isBlocked {
			t.Errorf("%q with %s: isBlocked of a: expected %t, actual %t",
				test.relation, test.plannedName, test.isBlocked, actual)
		}
	}
}

func TestOnlyCandidatesThatNeedAWithdrawnFileAreBlocked(t *testing.T) {
	// The candidates of kept and new are withdrawn.
	common := []string{"kept 1", "kept 2", "new 2", "a 1", "substitute 2"}
	for _, test := range []struct {
		paragraphs []string
		isBlocked  bool
	}{
		{[]string{"a 2"}, false},
		{[]string{"a 2;Depends: kept"}, false},
		{[]string{"a 2;Depends: kept (>= 2)"}, true},
		{[]string{"a 2;Pre-Depends: kept:any (>>1)"}, true},
		{[]string{"a 2;Depends: kept (>= 3)"}, false},
		{[]string{"a 2;Depends: kept (>= 2) | substitute"}, true},
		{[]string{"a 2;Depends: new | substitute"}, true},
		{[]string{"a 2;Depends: substitute | new"}, false},
		{[]string{"a 2;Depends: new | kept"}, false},
		{[]string{"a 2;Depends: b", "b 2;Recommends: new"}, true},
		{[]string{"a 2;Depends: virtual", "new 2;Provides: virtual"}, true},
		{[]string{"a 2;Depends: virtual (= 2)", "kept 1;Provides: virtual", "kept 2;Provides: virtual (= 2)"}, true},
		{[]string{"a 2;Recommends: new"}, true},
		{[]string{"a 2;Recommends: kept (>= 2)"}, false},
		{[]string{"a 2;Recommends: new", "a 1;Recommends: new"}, false},
		{[]string{"a 2;Breaks: kept (<< 2)"}, true},
		{[]string{"a 2;Conflicts: kept"}, false},
		{[]string{"a 2", "kept 1;Breaks: a (>= 2)"}, true},
		{[]string{"a 2", "kept 1;Depends: a"}, false},
		{[]string{"a 2", "kept 1;Depends: a (= 1)"}, true},
		{[]string{"a 2", "b 1;Depends: a (= 1)", "b 2;Depends: a (= 2), new"}, true},
		{[]string{"a 2;Depends: kept (>= 2)", "kept:i386 2"}, true},
		{[]string{"a 2;Depends: kept (>= 2)", "kept:i386 2;Multi-Arch: foreign"}, false},
		{[]string{
			"a 1;Multi-Arch: same", "a 2;Multi-Arch: same", "a:i386 1;Multi-Arch: same",
			"a:i386 2;Multi-Arch: same;Depends: new", "new 2;Multi-Arch: foreign",
		}, true},
	} {
		graph := buildGraph(t, slices.Concat(common, test.paragraphs))
		graph.blockCandidates(func(hash string) bool { return hash == "kept" || hash == "new" })
		if actual := graph.packages["a"].isBlocked; actual != test.isBlocked {
			t.Errorf("%q: isBlocked of a: expected %t, actual %t", test.paragraphs, test.isBlocked, actual)
		}
	}
}
