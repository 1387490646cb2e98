package export

import (
	"io/fs"
	"os"
	"path/filepath"

	"pkgswarm/internal/format/index"
)

// headStatePath holds [Generation.State] if index.StatePath holds [Generation.RosterState].
// Its name sorts before index.StatePath, so a refresh adds it first.
const headStatePath = index.MetadataDirectory + "/export-head"

// writeStates writes the signed states of generation.
func (u *treeUpdate) writeStates(generation Generation) error {
	if generation.RosterState == nil {
		return u.writeFile(index.StatePath, generation.State.Encode())
	}
	if err := u.writeFile(headStatePath, generation.State.Encode()); err != nil {
		return err
	}
	return u.writeFile(index.StatePath, generation.RosterState.Encode())
}

// ReadHeadState returns the state of swarm that has the exported head, or nil.
func (e *Exporter) ReadHeadState(swarm *index.Swarm) *index.SignedState {
	state, _, _ := readHeadState(os.DirFS(e.directory), swarm)
	return state
}

// readHeadState returns the state of swarm that has the head of tree. If that is nil, statePath
// is invalid, or unreadable with readErr.
func readHeadState(tree fs.FS, swarm *index.Swarm) (_ *index.SignedState, statePath string, readErr error) {
	for _, statePath = range []string{index.StatePath, headStatePath} {
		encoded, err := fs.ReadFile(tree, statePath)
		if err != nil {
			return nil, statePath, err
		}
		if state, _ := swarm.VerifyState(encoded); state == nil || state.Head != nil {
			return state, statePath, nil
		}
	}
	return nil, statePath, nil
}

// ReadUnidentifiedGeneration returns the generation in the marker of an exported tree that names no swarm, or zero.
func (e *Exporter) ReadUnidentifiedGeneration() uint64 {
	if _, err := os.ReadFile(filepath.Join(e.directory, swarmIDPath)); err == nil {
		return 0
	}
	return readGeneration(e.directory)
}
