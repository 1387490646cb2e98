package workload

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestReferenceStormMatchesItsDefinition(t *testing.T) {
	for seed := range uint64(6) {
		trace := GenerateStorm(NewStormConfig(seed, 250))
		var totalSize int64
		names := map[string]bool{}
		for packageIndex, pkg := range trace.Archive.Packages {
			totalSize += pkg.Size
			names[pkg.Name] = true
			if pkg.Size > 64e6 || packageIndex < 300 && pkg.Size > 8e6 {
				t.Errorf("seed %d: package %d has size %d", seed, packageIndex, pkg.Size)
			}
		}
		if len(names) != 5000 || totalSize < 1.999e9 || totalSize > 2.001e9 {
			t.Errorf("seed %d: expected 5000 names and 2 GB, actual %d and %d", seed, len(names), totalSize)
		}
		counts := map[string]int{}
		for machineIndex, machine := range trace.Machines {
			counts[machine.Class.Name]++
			if machine.Generation < 8 {
				counts["lagging"]++
			}
			expected := File{CommonPackage, 9, 4e6}
			if !slices.Contains(trace.Upgrades[machineIndex].Files, expected) {
				t.Errorf("seed %d, machine %d: the upgrade lacks file %v", seed, machineIndex, expected)
			}
		}
		expected := map[string]int{"fast": 25, "medium": 100, "unreachable": 125, "lagging": 83}
		if !reflect.DeepEqual(counts, expected) {
			t.Errorf("seed %d: expected machine counts %v, actual %v", seed, expected, counts)
		}
		if !reflect.DeepEqual(trace.Upgrades, GenerateStorm(NewStormConfig(seed, 250)).Upgrades) {
			t.Errorf("seed %d: two traces differ", seed)
		}
		t.Logf("seed %d: demand %d, compulsory %d, bound %+v",
			seed, trace.ComputeDemand(), trace.ComputeCompulsoryBytes(), trace.ComputeBound())
	}
}

func TestBoundMatchesManualCalculation(t *testing.T) {
	oldFile, newFile := File{1, 1, 6000}, File{2, 2, 1000}
	trace := &Trace{
		Servers:   Servers{OriginUplink: 100, MirrorCount: 2, MirrorUplink: 50, MirrorSyncDelay: 6 * time.Second},
		Publishes: []Publish{{Generation: 2}},
		Machines: []Machine{
			{Class: Class{Uplink: 300, Downlink: 1000}, Stored: []File{oldFile}},
			{Class: Class{Uplink: 500, Downlink: 2000, Unreachable: true, DropsHolePunches: true}},
		},
		Upgrades: []Upgrade{
			{MachineIndex: 0, Files: []File{newFile}},
			{MachineIndex: 1, Start: 2 * time.Second, Files: []File{oldFile, newFile}},
		},
	}
	expected := Bound{
		Downlink: 3500 * time.Millisecond, Uplinks: 6 * time.Second, Reachability: 12 * time.Second,
		Servers: 6 * time.Second, Holders: 12 * time.Second,
	}
	if actual := trace.ComputeBound(); actual != expected {
		t.Errorf("expected bound %+v, actual %+v", expected, actual)
	}
	if actual := trace.ComputeCompulsoryBytes(); actual != newFile.Size {
		t.Errorf("expected %d compulsory bytes, actual %d", newFile.Size, actual)
	}
}

func TestWriterProducesConsistentGenerations(t *testing.T) {
	for _, kind := range []ContentKind{RandomContent, InstallableContent, SparseContent} {
		config := NewArchiveConfig(1, 200, 2e6)
		config.Content = kind
		archive, directory := NewArchive(config), t.TempDir()
		readFile := func(path string) []byte { return must(os.ReadFile(filepath.Join(directory, path))) }
		writer := NewWriter(archive, directory)
		for generation := 1; generation <= 5; generation = archive.AddGeneration(0.1) {
			if err := writer.WriteGeneration(generation); err != nil {
				t.Fatal(err)
			}
			release, err := NewArchive(config).VerifyRelease(readFile(InReleasePath))
			if err != nil || release.Generation != generation {
				t.Fatalf("kind %d: expected generation %d, actual %d, error %v",
					kind, generation, release.Generation, err)
			}
			packages := readFile(release.Packages.FormatByHashPath())
			for _, file := range archive.ListChangedFiles(archive.ListPackageIndexes(), 0, generation) {
				content := readFile(archive.FormatPath(file))
				if int64(len(content)) != file.Size ||
					!bytes.Equal(content, must(io.ReadAll(archive.OpenContent(file)))) {
					t.Fatalf("kind %d: file %v of %d bytes differs from its generated content",
						kind, file, len(content))
				}
				if !bytes.Contains(packages, fmt.Appendf(nil, "SHA256: %x\n", sha256.Sum256(content))) {
					t.Fatalf("kind %d: Packages lacks the hash of file %v", kind, file)
				}
			}
			if fileCount := len(must(filepath.Glob(directory + "/pool/*/*/*/*"))); fileCount != config.PackageCount {
				t.Errorf("kind %d: expected %d pool files, actual %d", kind, config.PackageCount, fileCount)
			}
		}
	}
}
