package faults

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testbed"
)

const (
	// Power fails at one of the next maxPowerLossStep write steps, or else after powerLossTimeout.
	maxPowerLossStep  = 60
	powerLossTimeout  = publishInterval
	metadataFlipCount = 20
)

// originBackupFiles are the files of the origin that nothing else can supply.
var originBackupFiles = []string{"swarm.toml", "signing.key"}

func (d *daemon) formatPath(name string) string {
	return filepath.Join(d.node().StateDirectory, name)
}

// listBlobs returns the paths of the complete files in the daemon's store.
func (d *daemon) listBlobs() []string {
	paths, _ := filepath.Glob(d.formatPath("store/blobs/" + strings.Repeat("?", 64))) // The pattern is valid.
	return paths
}

// editDisk records an event of kind for the duration of edit, and makes the edit durable.
func (d *daemon) editDisk(kind checker.Kind, edit func() error) error {
	defer d.recordEvent(time.Now(), checker.Event{Kind: kind})
	if d.disk != nil {
		defer d.disk.SyncAll()
	}
	return edit()
}

func copyFiles(ctx context.Context, paths ...string) error {
	_, err := testbed.NewLoopbackHost().
		RunCommand(testbed.NewCommand(ctx, "cp", append([]string{"--recursive", "--preserve=links"}, paths...)...))
	return err
}

// removeState empties the state directory except for keptNames.
func (d *daemon) removeState(keptNames ...string) error {
	entries, err := os.ReadDir(d.node().StateDirectory)
	for _, entry := range entries {
		if !slices.Contains(keptNames, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(d.formatPath(entry.Name())))
		}
	}
	return err
}

func cutPower(ctx context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error) {
	if err := d.node().CheckNotCrashed(); err != nil {
		return nil, err
	}
	powerContext, cancel := context.WithTimeout(ctx, powerLossTimeout)
	defer cancel()
	remainingStepCount := random.IntN(maxPowerLossStep)
	d.disk.SetInjector(func(crashfs.Step) crashfs.Fault {
		if remainingStepCount--; remainingStepCount >= 0 {
			return crashfs.None
		}
		cancel()
		return crashfs.PowerLoss
	})
	<-powerContext.Done()
	d.disk.CutPower()
	d.node().Kill()
	return d.newRestart(ctx), d.disk.Reboot(drawItem(random, []*rand.Rand{nil, random}))
}

// newDiskRepair returns a revertFaultFunc that repairs the disk. Like a service manager,
// it restarts a daemon that has exited because of the disk's errors.
func (d *daemon) newDiskRepair(ctx context.Context) revertFaultFunc {
	return func() error {
		d.disk.SetInjector(nil)
		d.disk.SetCapacity(crashfs.DefaultCapacity)
		if _, err := d.waitForStatus(ctx, func(status) bool { return true }); d.node().CheckNotCrashed() == nil {
			return err
		}
		return d.startProcess(ctx)
	}
}

func failSyncs(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	d.disk.SetInjector(crashfs.FailSyncs)
	return d.newDiskRepair(ctx), nil
}

func fillDisk(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	d.disk.SetCapacity(d.disk.UsedBytes())
	return d.newDiskRepair(ctx), nil
}

func hangDisk(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	resume := d.disk.Hang()
	// A failed run reverts no fault, and could not kill a daemon that waits for its disk.
	context.AfterFunc(ctx, resume)
	return func() error {
		resume()
		return nil
	}, nil
}

// restoreOldDisk takes a backup now, and restores it when the fault ends.
func restoreOldDisk(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	stateDirectory := d.node().StateDirectory
	backupDirectory := stateDirectory + ".backup"
	restoreBackup := func() error {
		return errors.Join(
			d.removeState(),
			copyFiles(ctx, backupDirectory+"/.", stateDirectory),
			os.RemoveAll(backupDirectory),
		)
	}
	revert := func() error {
		return errors.Join(d.killProcess(), d.editDisk(checker.KindDiskReplacement, restoreBackup), d.startProcess(ctx))
	}
	return revert, errors.Join(d.killProcess(), copyFiles(ctx, stateDirectory, backupDirectory), d.startProcess(ctx))
}

func emptyDisk(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	return d.newRestart(ctx), errors.Join(d.killProcess(), d.editDisk(checker.KindDiskReplacement, func() error {
		return d.removeState(originBackupFiles...)
	}))
}

func deleteStore(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	return d.newRestart(ctx), errors.Join(d.killProcess(), d.editDisk(checker.KindStoreDamage, func() error {
		return os.RemoveAll(d.formatPath("store"))
	}))
}

// damageFunc changes an open file at offset.
type damageFunc func(file *os.File, offset int64) error

func truncateFile(file *os.File, offset int64) error { return file.Truncate(offset) }

func flipBit(file *os.File, offset int64) error {
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return err
	}
	value[0] ^= 1 << (offset % 8)
	_, err := file.WriteAt(value[:], offset)
	return err
}

// damageFile applies damage at a random offset, unless the file is empty or the daemon has deleted it.
func damageFile(path string, random *rand.Rand, damage damageFunc) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	return damage(file, random.Int64N(info.Size()))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// damageBlobs damages half of the stored files of a running daemon.
func damageBlobs(damage damageFunc) daemonFault {
	return func(_ context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error) {
		return nil, d.editDisk(checker.KindStoreDamage, func() (err error) {
			for _, path := range d.listBlobs() {
				if random.IntN(2) == 0 {
					err = errors.Join(err, damageFile(path, random, damage))
				}
			}
			return err
		})
	}
}

// damageBlobsAndDeleteDatabase makes the daemon find corrupt files while it starts.
func damageBlobsAndDeleteDatabase(ctx context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error) {
	killError := d.killProcess()
	_, damageError := damageBlobs(flipBit)(ctx, d, random)
	return d.newRestart(ctx), errors.Join(killError, damageError, d.editDisk(checker.KindStoreDamage, func() error {
		return os.Remove(d.formatPath("store/store.db"))
	}))
}

// damageMetadata flips bits in one database, vote or state file of a stopped daemon.
func damageMetadata(ctx context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error) {
	return d.newRestart(ctx), errors.Join(d.killProcess(), d.editDisk(checker.KindStoreDamage, func() error {
		var paths []string
		err := filepath.WalkDir(d.node().StateDirectory, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
			case entry.Name() == "blobs" || entry.Name() == "trackers" || entry.Name() == "replicas":
				return fs.SkipDir
			case entry.IsDir() && strings.Contains(entry.Name(), exportName):
				return fs.SkipDir
			case entry.Type().IsRegular() && !slices.Contains(originBackupFiles, entry.Name()):
				paths = append(paths, path)
			}
			return err
		})
		if len(paths) > 0 {
			path := drawItem(random, paths)
			for range metadataFlipCount {
				err = errors.Join(err, damageFile(path, random, flipBit))
			}
		}
		return err
	}))
}
