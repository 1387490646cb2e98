package deltabench

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/durable"
)

// The measured steps. Each runs in a process of its own with one worker.
const (
	stepGenerate         = "generate"
	stepRebuildInstalled = "rebuild-from-installed"
	stepRebuildPackage   = "rebuild-from-package"
	stepRebuildPlain     = "plain-from-installed"
	stepZstdGenerate     = "zstd-generate"
	stepZstdRebuild      = "zstd-rebuild-with-xz"
)

// MeasureConfig configures [MeasurePairs].
type MeasureConfig struct {
	Directory string
	// StepCommand is a command that passes the arguments appended to it to [RunStep], and prints its result.
	StepCommand  []string
	WorkerCount  int
	ComparesZstd bool
}

// Usage is the cost of a step. CPUSeconds of the codec excludes the start of the process, because a worker outlives a
// package.
type Usage struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
}

// Result describes the delta of one pair, or the sum of several.
type Result struct {
	Name        string `json:"name"`
	PackageSize int64  `json:"package_size"`
	DeltaSize   int64  `json:"delta_size"`
	// PublishedInputSize and PlainInputSize count the bytes of the delta that a machine downloads for each form.
	PublishedInputSize int64            `json:"published_input_size"`
	PlainInputSize     int64            `json:"plain_input_size"`
	ZstdSize           int64            `json:"zstd_size,omitempty"`
	Steps              map[string]Usage `json:"steps"`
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
	runStep := func(step, basePath, target string) error {
		arguments := append(slices.Clip(config.StepCommand), step, basePath, target, deltaPath)
		output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput()
		var usage Usage
		if err := errors.Join(err, json.Unmarshal(output, &usage)); err != nil {
			return fmt.Errorf("run %q: %w: %s", arguments, err, output)
		}
		r.Steps[step] = usage
		return nil
	}
	if err := runStep(stepGenerate, oldPath, newPath); err != nil {
		return err
	}
	var files openFiles
	defer files.closeAll()
	encoded := files.openFile(deltaPath)
	if encoded.Size() == 0 {
		r.DeltaSize, r.ZstdSize = r.PackageSize, r.PackageSize
		r.PublishedInputSize, r.PlainInputSize = r.PackageSize, r.PackageSize
		return files.err
	}
	d, err := delta.Open(encoded, encoded.Size())
	if err != nil {
		return err
	}
	r.DeltaSize = encoded.Size()
	r.PublishedInputSize, r.PlainInputSize = sumInputs(d, delta.FormPublished), sumInputs(d, delta.FormPlain)
	if _, err := runScript(ctx, installScript, oldPath, root); err != nil {
		return err
	}
	publishedHash, plainHash, err := hashForms(files.openFile(newPath))
	if err != nil {
		return err
	}
	err = errors.Join(runStep(stepRebuildPlain, root, plainHash), runStep(stepRebuildInstalled, root, publishedHash),
		runStep(stepRebuildPackage, oldPath, publishedHash))
	if err != nil {
		return err
	}
	if !config.ComparesZstd {
		return nil
	}
	return r.measureZstd(ctx, oldPath, newPath, scratch)
}

func sumInputs(d *delta.Delta, form delta.Form) int64 {
	size := d.HeaderSize
	for _, part := range d.Parts {
		for _, input := range part.ListInputs(form) {
			size += input.Size
		}
	}
	return size
}

func hashForms(deb *io.SectionReader) (publishedHash, plainHash string, _ error) {
	published, plain := sha256.New(), sha256.New()
	_, err := io.Copy(published, deb)
	err = errors.Join(err, plainform.Write(plain, deb))
	return hex.EncodeToString(published.Sum(nil)), hex.EncodeToString(plain.Sum(nil)), err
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

// RunStep performs one step of [MeasurePairs] in the calling process. target is the path of the new package for
// a generation, and the expected SHA-256 hash for a rebuild. The delta of an unsupported package is empty.
func RunStep(ctx context.Context, step, basePath, target, deltaPath string) (Usage, error) {
	before, beforeErr := readUsage()
	stepErr := performStep(ctx, step, basePath, target, deltaPath)
	after, afterErr := readUsage()
	return Usage{after.CPUSeconds - before.CPUSeconds, after.PeakRSSBytes}, errors.Join(beforeErr, stepErr, afterErr)
}

// readUsage takes the peak from /proc, because that of getrusage(2) includes the parent's memory before the exec.
func readUsage() (Usage, error) {
	var usage syscall.Rusage
	process, err := procfs.Self()
	if err := errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &usage)); err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	return Usage{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), int64(status.VmHWM)}, err
}

func performStep(ctx context.Context, step, basePath, target, deltaPath string) error {
	var files openFiles
	defer files.closeAll()
	switch step {
	case stepGenerate:
		output, err := os.Create(deltaPath)
		if err != nil {
			return err
		}
		err = delta.Generate(ctx, output, files.openFile(basePath), files.openFile(target), 1)
		if errors.Is(err, delta.ErrUnsupported) {
			err = nil
		}
		return errors.Join(files.err, err, output.Close())
	case stepRebuildInstalled:
		return verifyRebuild(ctx, delta.FormPublished, delta.NewInstalledBase(basePath), deltaPath, target)
	case stepRebuildPlain:
		return verifyRebuild(ctx, delta.FormPlain, delta.NewInstalledBase(basePath), deltaPath, target)
	case stepRebuildPackage:
		base, err := delta.NewPackageBase(files.openFile(basePath), filepath.Dir(deltaPath))
		if err != nil {
			return err
		}
		return verifyRebuild(ctx, delta.FormPublished, base, deltaPath, target)
	default:
		return fmt.Errorf("unknown step %q", step)
	}
}

// verifyRebuild writes form to a file and hashes it.
func verifyRebuild(ctx context.Context, form delta.Form, base delta.Base, deltaPath, expectedHash string) error {
	defer base.Close()
	var files openFiles
	defer files.closeAll()
	encoded := files.openFile(deltaPath)
	d, err := delta.Open(encoded, encoded.Size())
	if err := errors.Join(files.err, err); err != nil {
		return err
	}
	output, err := durable.CreateUnlinked(filepath.Dir(deltaPath))
	if err != nil {
		return err
	}
	defer output.Close()
	hasher := sha256.New()
	for partIndex := range d.Parts {
		if err := d.RebuildPart(ctx, partIndex, form, base, io.MultiWriter(output, hasher)); err != nil {
			return err
		}
	}
	if actualHash := hex.EncodeToString(hasher.Sum(nil)); actualHash != expectedHash {
		return fmt.Errorf("rebuilt package: expected SHA-256 %s, actual %s", expectedHash, actualHash)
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
		total.PublishedInputSize += result.PublishedInputSize
		total.PlainInputSize += result.PlainInputSize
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
	summary := fmt.Sprintf("%d pairs, %d rebuilt exactly, %.0f MB\n",
		len(results), rebuiltCount, float64(total.PackageSize)/1e6)
	summary += fmt.Sprintf("stored deltas %.2f%%, download for the published form %.2f%%, for the plain form %.2f%%\n",
		toPercent(total.DeltaSize), toPercent(total.PublishedInputSize), toPercent(total.PlainInputSize))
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
