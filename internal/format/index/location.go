package index

// MetadataDirectory is the directory of an archive that holds the swarm's metadata.
const MetadataDirectory = ".pkgswarm"

// Paths relative to the base URL of a mirror or of the origin.
const (
	// StatePath holds the encoded signed state.
	StatePath = MetadataDirectory + "/state"
	// SwarmPath holds the swarm file. Only the origin serves it.
	SwarmPath = MetadataDirectory + "/swarm.toml"
	// SessionPath upgrades an HTTP connection to a peer session. Only the origin serves it.
	SessionPath = MetadataDirectory + "/session"
)

// PendingHeader marks a 503 response that concerns only the requested file, which the origin may still restore.
const PendingHeader = "Pkgswarm-File-Pending"

// FormatObjectPath returns the server path of the object whose content has
// contentHash. The content hash of a piece hash list is its blob's PieceRoot.
func FormatObjectPath(contentHash Hash) string {
	name := contentHash.String()
	return MetadataDirectory + "/objects/" + name[:2] + "/" + name
}

// Location is a blob together with what a server needs to find it.
type Location struct {
	Blob
	// Paths lists the server paths that may hold the content, most stable first.
	Paths []string
	// Generation is the generation that first published the content, or zero if
	// unknown. A mirror on an earlier generation does not have it.
	Generation uint64
	// MayHaveLaterPath is set if the content has had several paths or entries,
	// of which one may have been published after Generation.
	MayHaveLaterPath bool
	// IsRetired is set for a file that is at none of its paths any more. Mirrors have usually deleted it.
	IsRetired bool
}
