package plainhashes

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
)

const (
	// cacheName is a file with the lines of a list in any order. A package without a plain form has the size 0.
	cacheName = "plain-hashes-2"
	// obsoleteCacheName is the cache of release 0.3.0, whose hashes may cover data that dpkg does not read.
	obsoleteCacheName = "plain-hashes-1"
)

// cache is only appended to, so an interrupted run keeps its results. It is safe for concurrent use.
type cache struct {
	mutex sync.Mutex
	file  *os.File
	forms map[index.Hash]plainlist.Form
}

// openCache waits for other runs. It refuses a cache that the origin or another user could have written.
func openCache(directory, archiveDirectory string) (*cache, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(directory+"/", archiveDirectory) {
		return nil, fmt.Errorf("the cache directory %s is inside the archive %s", directory, archiveDirectory)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	os.Remove(filepath.Join(directory, obsoleteCacheName)) // It only takes space.
	const flags = os.O_RDWR | os.O_CREATE | os.O_APPEND | syscall.O_NOFOLLOW
	file, err := os.OpenFile(filepath.Join(directory, cacheName), flags, 0o600)
	if err != nil {
		return nil, err
	}
	c := &cache{file: file, forms: map[index.Hash]plainlist.Form{}}
	if err := c.loadForms(); err != nil {
		return nil, errors.Join(fmt.Errorf("cache %s: %w", file.Name(), err), file.Close())
	}
	return c, nil
}

func (c *cache) loadForms() error {
	info, err := c.file.Stat()
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() || info.Mode()&0o022 != 0 {
		return fmt.Errorf("expected a file that only user %d can write, actual owner %d and mode %v",
			os.Geteuid(), owner, info.Mode())
	}
	if err := unix.Flock(int(c.file.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	content, err := io.ReadAll(c.file)
	if err != nil {
		return err
	}
	var completeSize int
	for line := range strings.Lines(string(content)) {
		if publishedHash, form, isValid := plainlist.ParseLine(line); isValid {
			c.forms[publishedHash] = form
		}
		if strings.HasSuffix(line, "\n") {
			completeSize += len(line)
		}
	}
	// A crash may have left a part of the last line.
	return c.file.Truncate(int64(completeSize))
}

func (c *cache) contains(publishedHash index.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isFound := c.forms[publishedHash]
	return isFound
}

func (c *cache) addForm(publishedHash index.Hash, form plainlist.Form) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forms[publishedHash] = form
	_, err := c.file.WriteString(plainlist.FormatLine(publishedHash, form))
	return err
}

// selectForms returns the entries of those files that have a plain form.
func (c *cache) selectForms(files []debian.File) map[index.Hash]plainlist.Form {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	forms := map[index.Hash]plainlist.Form{}
	for _, file := range files {
		if form := c.forms[file.SHA256]; form.Size > 0 {
			forms[file.SHA256] = form
		}
	}
	return forms
}

func (c *cache) close() { c.file.Close() }
