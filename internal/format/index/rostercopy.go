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

// rosterCopy is a file of MaxStateSize bytes that starts with states without a head, as strings, up to an empty one.
// It is overwritten in place, which needs no free space. The state file is intact if a crash interrupts that.
type rosterCopy struct {
	path string
	// stored is the start of the file that holds valid states, without the empty string.
	stored []byte
}

// readStates returns the states up to the first damaged one, and none if the file is missing.
func (c *rosterCopy) readStates(swarm *Swarm) (states []*SignedState) {
	content, _ := os.ReadFile(c.path)
	for input := (decoder{data: content}); ; {
		state, err := swarm.VerifyState(input.readBytes("state size", MaxStateSize))
		if err != nil {
			return states
		}
		states, c.stored = append(states, state), bytes.Clone(content[:len(content)-len(input.data)])
	}
}

// writeStates stores the certificate, the roster and the unmerged rosters of held, unless the file has them.
func (c *rosterCopy) writeStates(held *heldState) error {
	if held.state == nil {
		return nil
	}
	var output encoder
	output.writeBytes((&SignedState{Certificate: held.state.Certificate, Roster: held.state.Roster}).Encode())
	for _, state := range held.unmerged {
		output.writeBytes(state.Encode())
	}
	encodedStates := output.data
	if bytes.Equal(c.stored, encodedStates) {
		return nil
	}
	output.writeBytes(nil)
	err := overwriteFile(c.path, output.data)
	if errors.Is(err, fs.ErrNotExist) {
		padding := make([]byte, max(0, MaxStateSize-len(output.data)))
		err = durable.WriteFile(c.path, append(output.data, padding...), 0o644)
	}
	if err == nil {
		c.stored = encodedStates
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
