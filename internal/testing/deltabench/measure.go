package deltabench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/delta"
)

// The measured steps. Each runs in a process of its own with one worker.
const (
	stepGenerate         = "generate"
	stepRebuildInstalled = "rebuild-from-installed"
	stepRebuildPackage   = "rebuild-from-package"
	stepZstdGenerate     = "zstd-generate"
	stepZstdRebuild      = "zstd-rebuild-with-xz"
)

// MeasureConfig configures [MeasurePairs].
type MeasureConfig struct {
	Directory string
	// StepCommand is a command that passes the arguments appended to it to [RunStep].
	StepCommand  []string
	WorkerCount  int
	ComparesZstd bool
}

// Usage is the cost of a step, including the start of its process.
type Usage struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
}

// Result describes the delta of one pair, or the sum of several.
type Result struct {
	Name        string           `json:"name"`
	PackageSize int64            `json:"package_size"`
	DeltaSize   int64            `json:"delta_size"`
	PatchSize   int64            `json:"patch_size"`
	ZstdSize    int64            `json:"zstd_size,omitempty"`
	Steps       map[string]Usage `json:"steps"`
}

// MeasurePairs generates the delta of each pair and rebuilds the package from both bases. It fails unless every rebuild
// is exact. A package that the codec does not support counts with its whole size.
func MeasurePairs(ctx context.Context, config MeasureConfig, pairs []Pair) ([]Result, error) {
	results := make([]Result, len(pairs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(config.WorkerCount, 1))
	for index, pair := range pairs {
		result := &results[index]
		*result = Result{Name: pair.Class + "/" + pair.New.Name, PackageSize: pair.New.Size, Steps: map[string]Usage{}}
		group.Go(func() error {
			if err := result.measurePair(ctx, config, pair); err != nil {
				return fmt.Errorf("%s: %w", result.Name, err)
			}
			return nil
		})
	}
	return results, group.Wait()
}

// installScript unpacks the package $1 below the directory $2 as dpkg would.
const installScript = `dpkg-deb --raw-extract "$1" "$2"
name=$(dpkg-deb --field "$1" Package)
if [ "$(dpkg-deb --field "$1" Multi-Arch)" = same ]; then name=$name:$(dpkg-deb --field "$1" Architecture); fi
mkdir -p "$2/var/lib/dpkg/info"
for file in "$2"/DEBIAN/*; do mv "$file" "$2/var/lib/dpkg/info/$name.${file##*/}"; done`

func (r *Result) measurePair(ctx context.Context, config MeasureConfig, pair Pair) error {
	scratch, err := os.MkdirTemp("", "pkgswarm-delta-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	oldPath, newPath := filepath.Join(config.Directory, pair.Old.Path), filepath.Join(config.Directory, pair.New.Path)
	deltaPath, root := filepath.Join(scratch, "delta"), filepath.Join(scratch, "root")
	runStep := func(step, basePath string) (err error) {
		r.Steps[step], err = runScript(ctx, `exec "$@"`,
			append(slices.Clip(config.StepCommand), step, basePath, newPath, deltaPath)...)
		return err
	}
	if err := runStep(stepGenerate, oldPath); err != nil {
		return err
	}
	var files openFiles
	defer files.closeAll()
	encoded := files.openFile(deltaPath)
	if encoded.Size() == 0 {
		r.DeltaSize, r.PatchSize, r.ZstdSize = r.PackageSize, r.PackageSize, r.PackageSize
		return files.err
	}
	d, err := delta.Open(encoded, encoded.Size())
	if err != nil {
		return err
	}
	r.DeltaSize, r.PatchSize = encoded.Size(), d.PatchSize
	if _, err := runScript(ctx, installScript, oldPath, root); err != nil {
		return err
	}
	if err := errors.Join(runStep(stepRebuildInstalled, root), runStep(stepRebuildPackage, oldPath)); err != nil {
		return err
	}
	if !config.ComparesZstd {
		return nil
	}
	return r.measureZstd(ctx, oldPath, newPath, scratch)
}

// measureZstd patches the uncompressed members with zstd, and compresses the result with xz's default preset.
func (r *Result) measureZstd(ctx context.Context, oldPath, newPath, scratch string) error {
	const unpackScript = `unpack() { dpkg-deb --ctrl-tarfile "$1"; dpkg-deb --fsys-tarfile "$1"; }
unpack "$1" >"$3/old"; unpack "$2" >"$3/new"`
	if _, err := runScript(ctx, unpackScript, oldPath, newPath, scratch); err != nil {
		return err
	}
	for _, step := range []struct{ name, script string }{
		{stepZstdGenerate, `cd "$1"; zstd -q -19 --long=31 --patch-from=old new -o patch`},
		{stepZstdRebuild, `cd "$1"; zstd -qdc --long=31 --patch-from=old patch | xz -6 -T1 --block-size=24MiB >new.xz`},
	} {
		usage, err := runScript(ctx, step.script, scratch)
		if err != nil {
			return err
		}
		r.Steps[step.name] = usage
	}
	info, err := os.Stat(filepath.Join(scratch, "patch"))
	if err != nil {
		return err
	}
	r.ZstdSize = info.Size()
	return nil
}

func runScript(ctx context.Context, script string, arguments ...string) (Usage, error) {
	command := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, "sh"}, arguments...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return Usage{}, fmt.Errorf("run %q with %q: %w: %s", script, arguments, err, output)
	}
	state := command.ProcessState
	peakKiB := int(state.SysUsage().(*syscall.Rusage).Maxrss)
	return Usage{(state.UserTime() + state.SystemTime()).Seconds(), int64(peakKiB) << 10}, nil
}

// openFiles collects open files and the errors of opening them.
type openFiles struct {
	files []*os.File
	err   error
}

// openFile returns an empty reader after an error.
func (o *openFiles) openFile(path string) *io.SectionReader {
	var size int64
	file, err := os.Open(path)
	if err == nil {
		o.files = append(o.files, file)
		size, err = file.Seek(0, io.SeekEnd)
	}
	o.err = errors.Join(o.err, err)
	return io.NewSectionReader(file, 0, size)
}

func (o *openFiles) closeAll() {
	for _, file := range o.files {
		file.Close()
	}
}

// RunStep performs one step of [MeasurePairs] in the calling process. The delta of an unsupported package is empty.
func RunStep(ctx context.Context, step, basePath, newPath, deltaPath string) error {
	var files openFiles
	defer files.closeAll()
	newDeb := files.openFile(newPath)
	switch step {
	case stepGenerate:
		output, err := os.Create(deltaPath)
		if err != nil {
			return err
		}
		err = delta.Generate(ctx, output, files.openFile(basePath), newDeb, 1)
		if errors.Is(err, delta.ErrUnsupported) {
			err = nil
		}
		return errors.Join(files.err, err, output.Close())
	case stepRebuildInstalled:
		return verifyRebuild(ctx, delta.NewInstalledBase(basePath), files.openFile(deltaPath), newDeb)
	case stepRebuildPackage:
		base, err := delta.NewPackageBase(files.openFile(basePath), filepath.Dir(deltaPath))
		if err != nil {
			return err
		}
		return verifyRebuild(ctx, base, files.openFile(deltaPath), newDeb)
	default:
		return fmt.Errorf("unknown step %q", step)
	}
}

func verifyRebuild(ctx context.Context, base delta.Base, encoded, newDeb *io.SectionReader) error {
	defer base.Close()
	d, err := delta.Open(encoded, encoded.Size())
	if err != nil {
		return err
	}
	expected, actual := sha256.New(), sha256.New()
	for partIndex := range d.Parts {
		if err := d.RebuildPart(ctx, partIndex, base, actual); err != nil {
			return err
		}
	}
	if _, err := io.Copy(expected, newDeb); err != nil {
		return err
	}
	if !slices.Equal(expected.Sum(nil), actual.Sum(nil)) {
		return fmt.Errorf("rebuilt package: expected SHA-256 %x, actual %x", expected.Sum(nil), actual.Sum(nil))
	}
	return nil
}

// FormatSummary returns the totals of results. Shares and speeds refer to the bytes of the new packages.
func FormatSummary(results []Result) string {
	total := Result{Steps: map[string]Usage{}}
	measuredSizes := map[string]int64{}
	rebuiltCount := 0
	for _, result := range results {
		total.PackageSize += result.PackageSize
		total.DeltaSize += result.DeltaSize
		total.PatchSize += result.PatchSize
		total.ZstdSize += result.ZstdSize
		for step, usage := range result.Steps {
			sum := total.Steps[step]
			total.Steps[step] = Usage{sum.CPUSeconds + usage.CPUSeconds, max(sum.PeakRSSBytes, usage.PeakRSSBytes)}
			measuredSizes[step] += result.PackageSize
			if step == stepRebuildPackage {
				rebuiltCount++
			}
		}
	}
	toPercent := func(size int64) float64 { return 100 * float64(size) / float64(total.PackageSize) }
	summary := fmt.Sprintf("%d pairs, %d rebuilt exactly, %.0f MB: deltas %.1f%%, patches alone %.1f%%\n", len(results),
		rebuiltCount, float64(total.PackageSize)/1e6, toPercent(total.DeltaSize), toPercent(total.PatchSize))
	if measuredSizes[stepZstdGenerate] > 0 {
		summary += fmt.Sprintf("zstd --patch-from: %.1f%%\n", toPercent(total.ZstdSize))
	}
	for _, step := range slices.Sorted(maps.Keys(total.Steps)) {
		speed := float64(measuredSizes[step]) / 1e6 / total.Steps[step].CPUSeconds
		summary += fmt.Sprintf("%-24s %5.2f MB per CPU second, %5.2f CPU seconds per MB, peak RSS %4d MB\n",
			step, speed, 1/speed, total.Steps[step].PeakRSSBytes/1e6)
	}
	return summary
}
