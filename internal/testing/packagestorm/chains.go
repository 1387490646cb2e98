package packagestorm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/testing/deltabench"
	"pkgswarm/internal/testing/testbed"
)

// maxChainedSize limits the packages that get a third version, whose compression takes time.
const maxChainedSize = 8e6

// repackScript writes the package $1 with the version $2 to the file $3.
const repackScript = `dpkg-deb --raw-extract "$1" "$3.tree" &&
sed -i "s/^Version: .*/Version: $2/" "$3.tree/DEBIAN/control" &&
dpkg-deb --root-owner-group -Zxz --threads-max=1 --build "$3.tree" "$3" && rm -rf "$3.tree"`

// AddChains links the storm's pairs of class from pairsDirectory into outputDirectory, and adds a pair that leads to
// the old side of each small one. Debian's archive has only two versions, so the third has the files of the old side.
// A chain thus costs a further step but hardly more bytes, and a delta that skips the middle version has a real size.
func AddChains(ctx context.Context, pairsDirectory, class, outputDirectory string, threadCount int) error {
	pairs, err := selectPairs(pairsDirectory, class)
	if err != nil {
		return err
	}
	earlierPairs := make([]deltabench.Pair, len(pairs))
	var group errgroup.Group
	group.SetLimit(threadCount)
	for pairIndex, pair := range pairs {
		group.Go(func() (err error) {
			for _, path := range []string{pair.Old.Path, pair.New.Path} {
				err := testbed.LinkFile(filepath.Join(pairsDirectory, path), filepath.Join(outputDirectory, path))
				if err != nil {
					return err
				}
			}
			if pair.Old.Name == pair.New.Name && pair.New.Size <= maxChainedSize {
				earlierPairs[pairIndex], err = createEarlierPair(ctx, pair, outputDirectory)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	earlierPairs = slices.DeleteFunc(earlierPairs, func(pair deltabench.Pair) bool { return pair.Class == "" })
	return deltabench.WritePairs(outputDirectory, append(pairs, earlierPairs...))
}

func createEarlierPair(ctx context.Context, pair deltabench.Pair, directory string) (deltabench.Pair, error) {
	earlier := pair
	earlier.New = pair.Old
	earlier.Old.Version += "~1"
	architectureOffset := strings.LastIndexByte(pair.Old.Path, '_')
	earlier.Old.Path = pair.Old.Path[:architectureOffset] + "~1" + pair.Old.Path[architectureOffset:]
	outputPath := filepath.Join(directory, earlier.Old.Path)
	output, err := testbed.NewCommand(ctx, "sh", "-c", repackScript, "sh",
		filepath.Join(directory, pair.Old.Path), earlier.Old.Version, outputPath).CombinedOutput()
	if err != nil {
		return earlier, fmt.Errorf("repack %s: %w: %s", pair.Old.Path, err, output)
	}
	info, err := os.Stat(outputPath)
	if err == nil {
		earlier.Old.Size = info.Size()
	}
	return earlier, err
}

// linkChains returns the pairs that no other one continues, with Earlier set to the pair that leads to their old side.
func linkChains(pairs []packagePair) (lastPairs []packagePair) {
	for _, pair := range pairs {
		if slices.ContainsFunc(pairs, func(other packagePair) bool { return other.Old == pair.New }) {
			continue
		}
		if index := slices.IndexFunc(pairs, func(other packagePair) bool { return other.New == pair.Old }); index >= 0 {
			pair.Earlier = &pairs[index]
		}
		lastPairs = append(lastPairs, pair)
	}
	return lastPairs
}
