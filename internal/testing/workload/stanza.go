package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

const vocabularySize = 4000

// generateWord returns a word of a fixed vocabulary with a Zipf distribution.
func generateWord(random *rand.Rand) string {
	return formatWord(int(math.Pow(vocabularySize, random.Float64())))
}

// formatWord maps distinct word indexes to distinct words of at least two syllables.
func formatWord(wordIndex int) string {
	const consonants, vowels = "bcdfghklmnprstvz", "aeiou"
	const syllableCount = len(consonants) * len(vowels)
	var word []byte
	for rest := wordIndex + syllableCount; rest > 0; rest /= syllableCount {
		word = append(word, consonants[rest%len(consonants)], vowels[rest%syllableCount/len(consonants)])
	}
	return string(word)
}

func chooseString(random *rand.Rand, choices ...string) string {
	return choices[random.IntN(len(choices))]
}

func generateList(count int, separator string, generateItem func() string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = generateItem()
	}
	return strings.Join(items, separator)
}

func generatePackageName(random *rand.Rand, packageIndex int) string {
	return chooseString(random, "", "", "lib", "lib", "python3-", "golang-", "node-") + formatWord(packageIndex) +
		chooseString(random, "", "", "", "-dev", "-doc", "-common", "1", "++6")
}

func generateUpstreamVersion(random *rand.Rand) string {
	return fmt.Sprintf("%d.%d.%d%s", random.IntN(6), random.IntN(20), random.IntN(10),
		chooseString(random, "", "", "", "", "", "+dfsg", "+ds", "~rc1"))
}

// FormatControl returns the control fields of file, without a final blank line.
// With a Status field added, they are its stanza in dpkg's status file.
func (a *Archive) FormatControl(file File) string {
	pkg := &a.Packages[file.PackageIndex]
	random := NewRandom(a.Config.Seed, "control", file.PackageIndex)
	team := generateWord(random)
	return fmt.Sprintf("Package: %s\nVersion: %s\nInstalled-Size: %d\n"+
		"Maintainer: Lanthorn %s Maintainers <pkg-%s-maintainers@lists.lanthorn.invalid>\nArchitecture: %s\n"+
		"Description: %s\n",
		pkg.Name, a.FormatVersion(file), pkg.Size/300+int64(file.Generation%16), team, team, pkg.Architecture,
		generateList(4+random.IntN(7), " ", func() string { return generateWord(random) }))
}

// formatStanza returns the paragraph of file in Packages, with Debian's typical
// length. Relations are only suggestions, so any set of packages is installable.
func (a *Archive) formatStanza(file File, md5Sum, sha256Sum []byte) string {
	random := NewRandom(a.Config.Seed, "stanza", file.PackageIndex)
	relations := generateList(1+random.IntN(10), ", ", func() string {
		target := &a.Packages[int(math.Pow(float64(len(a.Packages)), random.Float64()*random.Float64()))-1]
		return fmt.Sprintf("%s (>= %s)", target.Name, target.UpstreamVersion)
	})
	tags := generateList(1+random.IntN(5), ", ", func() string {
		return chooseString(random, "role::program", "role::shared-lib", "role::devel-lib", "devel::library",
			"implemented-in::c", "interface::commandline", "interface::graphical", "scope::utility")
	})
	return a.FormatControl(file) + fmt.Sprintf("Suggests: %s\nHomepage: https://code.lanthorn.invalid/projects/%s\n"+
		"Description-md5: %016x%016x\nTag: %s\nSection: %s\nPriority: optional\nFilename: %s\nSize: %d\nMD5sum: %x\n"+
		"SHA256: %x\n\n",
		relations, a.Packages[file.PackageIndex].Name, random.Uint64(), random.Uint64(), tags,
		chooseString(random, "libs", "libdevel", "devel", "doc", "python", "utils", "net", "admin"),
		a.FormatPath(file), file.Size, md5Sum, sha256Sum)
}
