package mirrormetadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"pkgswarm/internal/format/index"
)

// ErrNoState reports an archive without a state to which the current roster can be added.
var ErrNoState = errors.New("no state of the current signing key")

// readFile returns at most maxSize bytes of the file at filePath below directory.
func readFile(directory, filePath string, maxSize int64) ([]byte, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	// O_NONBLOCK keeps the call from blocking if the file is a FIFO.
	file, err := root.OpenFile(filePath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxSize))
}

// ReadState returns the state of the archive at directory, or nil if it has no valid one.
func ReadState(swarm *index.Swarm, directory string) *index.SignedState {
	encoded, _ := readFile(directory, index.StatePath, index.MaxStateSize)
	state, _ := swarm.VerifyState(encoded)
	return state
}

// Refresh gives the archive at directory the current roster. publishedGeneration is that of this origin's last
// publish if it was from directory, and otherwise zero. While that is the catalog's generation and directory has its
// files, Refresh repeats WriteGeneration. Otherwise the archive keeps its head and objects.
func (e *Writer) Refresh(ctx context.Context, directory string, publishedGeneration uint64) error {
	// These checks precede the update, which would create a metadata directory in an empty mount point.
	archived, hasMirrors := ReadState(e.Swarm, directory), len(e.Signer.State().Roster.Mirrors) > 0
	archivedGeneration := archived.Version().Generation
	canWriteGeneration := hasMirrors && publishedGeneration != 0 && publishedGeneration == e.Catalog.Generation() &&
		(archivedGeneration >= publishedGeneration || e.hasCurrentFiles(ctx, directory, archivedGeneration))
	switch {
	case archived == nil && !hasMirrors:
		return nil
	case archived == nil && !canWriteGeneration:
		return fmt.Errorf("%s has %w", directory, ErrNoState)
	}
	return e.runUpdate(ctx, directory, func(u update) error {
		// A publish may have written the state before this update got the lock.
		archived := ReadState(e.Swarm, directory)
		if archived != nil && ctx.Err() == nil {
			e.Signer.MergeArchivedState(archived)
		}
		if canWriteGeneration && archived.Version().Generation <= publishedGeneration {
			expected, err := e.buildManifest(ctx)
			if err != nil {
				return err
			}
			if expected.head.Generation == publishedGeneration {
				return u.writeManifest(ctx, expected)
			}
		}
		return u.replaceRoster(ctx, archived)
	})
}

// replaceRoster writes the current roster with the head of archived, which may be nil.
func (u update) replaceRoster(ctx context.Context, archived *index.SignedState) error {
	current := u.Signer.State()
	switch {
	case archived != nil && archived.Certificate.KeyCertificate == current.Certificate.KeyCertificate:
		// This also tells the peers of the last mirror of its removal.
		return u.writeState(ctx,
			&index.SignedState{Certificate: current.Certificate, Roster: current.Roster, Head: archived.Head})
	case len(current.Roster.Mirrors) == 0:
		return nil
	case u.hasEqualHead(current, archived):
		// A rotation has signed the archive's head again, so its objects are those of current.
		return u.writeState(ctx, current)
	default:
		return fmt.Errorf("it has %w", ErrNoState)
	}
}

// hasEqualHead reports whether archived, which may be nil, has the head of current under an earlier signing key.
func (e *Writer) hasEqualHead(current, archived *index.SignedState) bool {
	if archived == nil || archived.Head == nil || archived.Certificate.Serial >= current.Certificate.Serial {
		return false
	}
	signed, err := e.Signer.SignHead(current, archived.Head.Head)
	return err == nil && bytes.Equal(signed.Encode(), current.Encode())
}

// writeState durably writes the plain list of withdrawn hashes, and then state.
func (u update) writeState(ctx context.Context, state *index.SignedState) error {
	if err := u.writeUnlessEqual(ctx, index.WithdrawnPath, state.Roster.EncodeWithdrawn()); err != nil {
		return err
	}
	return u.writeUnlessEqual(ctx, index.StatePath, state.Encode())
}

func (u update) writeUnlessEqual(ctx context.Context, filePath string, content []byte) error {
	if current, err := readFile(u.directory, filePath, int64(len(content))+1); err == nil &&
		bytes.Equal(current, content) {
		return nil
	}
	return u.replaceFileDurably(ctx, filePath, content)
}
