package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// nginxConfigFormat takes further directives, the listen address and the root directory.
// Without a master process, nginx has no children that could outlive it.
const nginxConfigFormat = `daemon off;
master_process off;
pid nginx.pid;
events { worker_connections 4096; }
http {
	access_log access.log;
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	sendfile on;
	keepalive_requests 100000;
	keepalive_timeout 600s;
	send_timeout 600s;
	%s
	server { listen %s; root %q; }
}
`

// Middleware handles a mirror's request, to observe it or to inject a fault. next serves the static files.
type Middleware func(writer http.ResponseWriter, request *http.Request, next http.Handler)

// Mirror is a static HTTP server with its own copy of the archive. The copy
// consists of hard links: to corrupt a file, replace it instead of writing to it.
type Mirror struct {
	Name      string
	Host      *Host
	Address   string
	Directory string
	// Router is the gateway of Host. Shape its link instead of Host's: Linux aborts
	// a connection whose retransmissions keep finding the host's own queue full.
	Router *Host
	// ConnectionLimit is the number of concurrent requests that nginx allows each address. Zero is unlimited.
	ConnectionLimit int

	cluster    *Cluster
	middleware atomic.Pointer[Middleware]
	stopServer atomic.Pointer[func()]
	syncMutex  sync.Mutex
}

func (c *Cluster) newMirror(name string) (_ *Mirror, err error) {
	mirror := &Mirror{Name: name, Directory: filepath.Join(c.Config.Directory, name), cluster: c}
	mirror.Router, err = c.Router.AddHost()
	if err != nil {
		return nil, err
	}
	mirror.Host, err = mirror.Router.AddHost()
	if err != nil {
		return nil, err
	}
	mirror.Address, err = c.ReserveAddress(mirror.Host.Address)
	if err != nil {
		return nil, err
	}
	return mirror, os.MkdirAll(mirror.Directory, 0o755)
}

// URL returns the mirror's base URL, with a final slash.
func (m *Mirror) URL() string { return "http://" + m.Address + "/" }

// SetMiddleware replaces the middleware of an in-process mirror. nil removes it.
func (m *Mirror) SetMiddleware(middleware Middleware) { m.middleware.Store(&middleware) }

// Start starts a stopped mirror.
func (m *Mirror) Start(ctx context.Context) error {
	if m.cluster.Config.UseNginx {
		var directives string
		if m.ConnectionLimit > 0 {
			directives = fmt.Sprintf("limit_conn_zone $remote_addr zone=clients:1m; limit_conn clients %d;",
				m.ConnectionLimit)
		}
		process, err := m.Host.StartNginx(ctx, m.Address, m.Directory, m.Directory+"-nginx", directives)
		if err == nil {
			m.stopServer.Store(new(process.Kill))
		}
		return err
	}
	listener, err := m.Host.Listen(m.Address)
	if err != nil {
		return err
	}
	fileServer := http.FileServer(http.Dir(m.Directory))
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if middleware := m.middleware.Load(); middleware != nil && *middleware != nil {
			(*middleware)(writer, request, fileServer)
			return
		}
		fileServer.ServeHTTP(writer, request)
	})}
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(listener) }) // Serve returns when the server is closed.
	m.stopServer.Store(new(func() {
		server.Close()
		group.Wait()
	}))
	return nil
}

// Stop closes the mirror's listener and connections.
func (m *Mirror) Stop() {
	if stopServer := m.stopServer.Swap(nil); stopServer != nil {
		(*stopServer)()
	}
}

// StartNginx serves rootDirectory on address. workDirectory receives the configuration, access.log and error.log.
// directives are added to the configuration's http block.
func (h *Host) StartNginx(
	ctx context.Context, address, rootDirectory, workDirectory string, directives ...string,
) (*Process, error) {
	config := fmt.Sprintf(nginxConfigFormat, strings.Join(directives, " "), address, rootDirectory)
	if err := writeFiles(workDirectory, map[string]string{"nginx.conf": config}); err != nil {
		return nil, err
	}
	command := NewCommand(context.Background(), "/usr/sbin/nginx", "-p", workDirectory, "-c", "nginx.conf",
		"-e", "stderr")
	process, err := h.StartProcess(command, filepath.Join(workDirectory, "error.log"))
	if err != nil {
		return nil, err
	}
	if err := WaitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		return h.checkListening(ctx, address)
	}); err != nil {
		defer process.Kill()
		return nil, errors.Join(err, process.CheckRunning())
	}
	return process, nil
}

// Sync makes the mirror equal to the archive directory, in the order of a
// careful mirror script: immutable files, indexes, signed files, deletions.
func (m *Mirror) Sync() error { return m.SyncPaths(func(string) bool { return true }) }

// SyncPaths is like [Mirror.Sync], but copies and deletes only the relative
// paths that isIncluded accepts, which leaves the mirror half-synchronized.
func (m *Mirror) SyncPaths(isIncluded func(relativePath string) bool) error {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	return syncPaths(m.cluster.ArchiveDirectory, m.Directory, isIncluded)
}

// SyncDirectory does to targetDirectory what [Mirror.Sync] does to a mirror.
func SyncDirectory(sourceDirectory, targetDirectory string) error {
	return syncPaths(sourceDirectory, targetDirectory, func(string) bool { return true })
}

func syncPaths(sourceDirectory, targetDirectory string, isIncluded func(relativePath string) bool) error {
	if err := os.MkdirAll(targetDirectory, 0o755); err != nil {
		return err
	}
	sourceFiles, sourceError := listFiles(sourceDirectory, isIncluded)
	targetFiles, targetError := listFiles(targetDirectory, isIncluded)
	if err := errors.Join(sourceError, targetError); err != nil {
		return err
	}
	var changedPaths []string
	for relativePath, info := range sourceFiles {
		if !os.SameFile(info, targetFiles[relativePath]) {
			changedPaths = append(changedPaths, relativePath)
		}
		delete(targetFiles, relativePath)
	}
	slices.SortFunc(changedPaths, func(a, b string) int {
		return cmp.Compare(computeSyncStage(a), computeSyncStage(b))
	})
	for _, relativePath := range changedPaths {
		err := LinkFile(filepath.Join(sourceDirectory, relativePath), filepath.Join(targetDirectory, relativePath))
		if err != nil {
			return err
		}
	}
	for relativePath := range targetFiles {
		if err := os.Remove(filepath.Join(targetDirectory, relativePath)); err != nil {
			return err
		}
	}
	return nil
}

// LinkFile atomically makes targetPath a hard link to sourcePath, creating its directory.
func LinkFile(sourcePath, targetPath string) error {
	if err := os.MkdirAll(filepath.Dir(targetPath), 0o755); err != nil {
		return err
	}
	if err := os.Link(sourcePath, targetPath+".link"); err != nil {
		return err
	}
	return os.Rename(targetPath+".link", targetPath)
}

func computeSyncStage(relativePath string) int {
	switch {
	case relativePath == index.StatePath:
		return 3
	case path.Base(relativePath) == "InRelease":
		return 2
	case strings.HasPrefix(relativePath, "dists/") && !strings.Contains(relativePath, "/by-hash/"):
		return 1
	default:
		return 0
	}
}

func listFiles(directory string, isIncluded func(relativePath string) bool) (map[string]fs.FileInfo, error) {
	files := make(map[string]fs.FileInfo)
	return files, fs.WalkDir(os.DirFS(directory), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && isIncluded(relativePath) {
			files[relativePath], err = entry.Info()
		}
		return err
	})
}
