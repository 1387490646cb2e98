package aptconfig

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestListsOfTheSandboxUserAreRepairedOrDeleted(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner needs root")
	}
	const prefix, content = listsDirectory + "/mirror.example_dists_s_", "Package: a\n"
	for name, repair := range map[string]func(System) error{
		"enable":  func(s System) error { _, err := s.Enable("/usr/bin/pkgswarm", testSettings); return err },
		"disable": func(s System) error { _, err := s.Disable("/usr/bin/pkgswarm"); return err },
	} {
		t.Run(name, func(t *testing.T) {
			system := System{Root: t.TempDir()}
			writeTestFile(t, system, prefix+"InRelease", fmt.Sprintf("SHA256:\n %[1]x %[2]d a/Packages\n"+
				" %[1]x %[2]d b/Packages\n", sha256.Sum256([]byte(content)), len(content)))
			writeTestFile(t, system, prefix+"a_Packages", content)
			writeTestFile(t, system, prefix+"b_Packages", "Package: b\n")
			writeTestFile(t, system, cacheDirectory+"/pkgcache.bin", "")
			intactPath, changedPath := system.resolvePath(prefix+"a_Packages"), system.resolvePath(prefix+"b_Packages")
			testcheck.RequireNoError(t, os.Chown(intactPath, 42, 42))
			testcheck.RequireNoError(t, os.Chown(changedPath, 42, 42))
			openFile, err := os.OpenFile(intactPath, os.O_WRONLY, 0)
			testcheck.RequireNoError(t, err)
			defer openFile.Close()

			testcheck.RequireNoError(t, repair(system))
			_, err = openFile.WriteString("changed")
			testcheck.RequireNoError(t, err)
			expectContent(t, intactPath, content)
			if info, err := os.Stat(intactPath); err != nil || !belongsToRoot(info) || info.Mode() != 0o644 {
				t.Errorf("expected owner root and mode 0644, actual %+v, error %v", info, err)
			}
			for _, path := range []string{changedPath, system.resolvePath(cacheDirectory, "pkgcache.bin")} {
				_, err := os.Stat(path)
				testcheck.RequireError(t, err, os.ErrNotExist)
			}
		})
	}
}
