package delta

import (
	"testing"
)

func readGoldenFiles(t testing.TB) (oldDeb, newDeb, encoded []byte) {
	old := newKernelPackage(10_000)
	oldDeb, newDeb = old.Build(), old.Upgrade("2.0", 2).Build()
	return oldDeb, newDeb, generateDelta(t, oldDeb, newDeb)
}
