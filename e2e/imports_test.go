package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

// layers lists the directories below internal/, lowest layer first, as docs/architecture.md does.
var layers = []struct{ name, directories string }{
	{"daemon support", "aptconfig config control durable hostnetwork monitoring notify parallel service"},
	{"formats and storage", "boltfile catalog debian discovery index patch store trackerwire wire wire/quorumpb wire/sessionpb wire/trackerpb"},
	{"transfer", "exchange mirror scheduler transport"},
	{"parts of the peer", "content export gateway mdns portmap prefetch trackerclient uploadpolicy"},
	{"parts of the tracker", "quorum sourcetable"},
	{"parts of the origin", "archive metadata tree"},
	{"roles", "origin peer tracker"},
	{"command line", "cli doctor"},
	{"test infrastructure", "bench checker crashfs demo faults faults/mockpeer index/indextest longevity mirror/mirrortest " +
		"multihost simulator store/storetest testbed testcheck trackerload workload"},
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	const prefix = "pkgswarm/internal/"
	layerIndexes := map[string]int{}
	for layerIndex, layer := range layers {
		for directory := range strings.FieldsSeq(layer.directories) {
			layerIndexes[prefix+directory] = layerIndex
		}
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, prefix+"...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for line := range strings.Lines(string(output)) {
		importer, imports, _ := strings.Cut(line, " ")
		layerIndex, isListed := layerIndexes[importer]
		if !isListed {
			t.Fatalf("package %s is in no layer", importer)
		}
		for imported := range strings.FieldsSeq(imports) {
			isDemoCommand := importer == prefix+"cli" && imported == prefix+"demo"
			if layerIndexes[imported] > layerIndex && !isDemoCommand {
				t.Errorf("%s (%s) imports %s (%s)", importer, layers[layerIndex].name, imported, layers[layerIndexes[imported]].name)
			}
		}
	}
	requireEqual(t, "package count", len(layerIndexes), strings.Count(string(output), "\n"))
}
