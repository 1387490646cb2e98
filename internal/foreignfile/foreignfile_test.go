package foreignfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestOnlyRegularFileWithinLimitIsAccessed(t *testing.T) {
	t.Chdir(t.TempDir())
	err := errors.Join(WriteFile("regular", []byte("1234"), 0o600), WriteFile("large", []byte("12345"), 0o600),
		os.Symlink("regular", "link"), os.Symlink("absent", "dangling"), syscall.Mkfifo("fifo", 0o600))
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]error{
		"large": ErrTooLarge, "link": syscall.ELOOP, "fifo": ErrNotRegular, os.DevNull: ErrNotRegular,
		".": ErrNotRegular, filepath.Join("absent", "file"): os.ErrNotExist,
	} {
		if _, actual := ReadFile(path, 4); !errors.Is(actual, expected) {
			t.Errorf("read %s: expected %v, actual %v", path, expected, actual)
		}
	}
	for _, path := range []string{"link", "dangling", "fifo"} {
		if WriteFile(path, nil, 0o600) == nil {
			t.Errorf("write %s: expected an error", path)
		}
	}
	for paths, expected := range map[[2]string]error{
		{"link", "link"}: syscall.ELOOP, {"link", "output"}: nil, {"fifo", "output"}: ErrNotRegular,
	} {
		file, actual := OpenResult(paths[0], paths[1])
		if !errors.Is(actual, expected) {
			t.Errorf("open result and output %q: expected %v, actual %v", paths, expected, actual)
		}
		file.Close()
	}
	if content, err := ReadFile("regular", 4); string(content) != "1234" {
		t.Errorf("read regular: expected 1234, actual %q, %v", content, err)
	}
}
