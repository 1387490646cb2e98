package origin

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

// stateDirectory is a locked state directory with its swarm file and signed state.
type stateDirectory struct {
	path   string
	lock   io.Closer
	swarm  *index.Swarm
	states *index.StateHolder
	// identity is ephemeral.
	identity *transport.Identity
	// initialSync must succeed before the origin counts as a copy.
	initialSync *durable.InitialSync
}

func openStateDirectory(path string) (directory *stateDirectory, err error) {
	directory = &stateDirectory{path: path}
	directory.initialSync = durable.NewInitialSync(path, directory.joinPath(storeDirectoryName))
	directory.swarm, err = index.LoadSwarm(directory.joinPath(SwarmFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: copy the swarm's file there, or create a swarm with 'pkgswarm init'", err)
	} else if err != nil {
		return nil, config.ClassifyError("state-directory", path, err)
	}
	directory.identity, err = transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	directory.lock, err = durable.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	directory.states, err = index.OpenStateHolder(directory.swarm, directory.joinPath(stateFileName))
	if err != nil {
		return nil, errors.Join(err, directory.lock.Close())
	}
	return directory, nil
}

func (d *stateDirectory) joinPath(name string) string { return filepath.Join(d.path, name) }
