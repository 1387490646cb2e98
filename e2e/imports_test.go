package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

// layers lists the directories directly below internal/, lowest layer first, as
// docs/internals/architecture.md does. Directories of one layer must not import each other.
var layers = []string{
	"concurrency durable foreignfile",
	"aptconfig",
	"daemon",
	"format",
	"delta",
	"storage",
	"network",
	"transfer",
	"quorum replication",
	"aptmethod origin peer tracker",
	"cli",
	"testing",
}

const internalPrefix = "pkgswarm/internal/"

// parseTopDirectory returns the first element of importPath below internal/.
func parseTopDirectory(importPath string) string {
	directory, _, _ := strings.Cut(strings.TrimPrefix(importPath, internalPrefix), "/")
	return directory
}

func TestPackagesImportOnlyTheirOwnDirectoryAndLowerLayers(t *testing.T) {
	layerIndexes := map[string]int{}
	for layerIndex, layer := range layers {
		for directory := range strings.FieldsSeq(layer) {
			layerIndexes[directory] = layerIndex
		}
	}
	const format = `{{.ImportPath}} {{join .Imports " "}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, internalPrefix+"...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for line := range strings.Lines(string(output)) {
		importer, imports, _ := strings.Cut(line, " ")
		layerIndex, isListed := layerIndexes[parseTopDirectory(importer)]
		if !isListed {
			t.Fatalf("package %s is in no layer", importer)
		}
		for imported := range strings.FieldsSeq(imports) {
			if !strings.HasPrefix(imported, internalPrefix) ||
				parseTopDirectory(imported) == parseTopDirectory(importer) {
				continue
			}
			isDemoTestbed := importer == internalPrefix+"cli/demo" && parseTopDirectory(imported) == "testing"
			if layerIndexes[parseTopDirectory(imported)] >= layerIndex && !isDemoTestbed {
				t.Errorf("%s imports %s, which is not in a lower layer", importer, imported)
			}
		}
	}
}
