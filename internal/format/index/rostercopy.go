package index

import (
	"bytes"
	"errors"
	"io/fs"
	"os"

	"pkgswarm/internal/durable"
)

// copyFileSuffix turns the path of a state file into that of its [rosterCopy].
const copyFileSuffix = "-copy"

// rosterCopy is a file of MaxStateSize bytes that starts with a state without a head, as a string. It is
// overwritten in place, which needs no free space. The state file is intact if a crash interrupts that.
type rosterCopy struct {
	path string
	// stored is the roster in the file, or nil.
	stored *SignedRoster
}

// readState returns nil if the file is missing or damaged.
func (c *rosterCopy) readState(swarm *Swarm) *SignedState {
	content, _ := os.ReadFile(c.path)
	input := decoder{data: content}
	state, _ := swarm.VerifyState(input.readBytes("state size", MaxStateSize))
	if state != nil {
		c.stored = state.Roster
	}
	return state
}

// writeState stores the certificate and the roster of state, which may be nil, unless the file has them.
func (c *rosterCopy) writeState(state *SignedState) error {
	if state == nil || c.stored != nil && bytes.Equal(c.stored.document, state.Roster.document) {
		return nil
	}
	var output encoder
	output.writeBytes((&SignedState{Certificate: state.Certificate, Roster: state.Roster}).Encode())
	err := overwriteFile(c.path, output.data)
	if errors.Is(err, fs.ErrNotExist) {
		padding := make([]byte, max(0, MaxStateSize-len(output.data)))
		err = durable.WriteFile(c.path, append(output.data, padding...), 0o644)
	}
	if err == nil {
		c.stored = state.Roster
	}
	return err
}

func overwriteFile(path string, prefix []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(prefix)
	return errors.Join(err, file.Sync(), file.Close())
}
