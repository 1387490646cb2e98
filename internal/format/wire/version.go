package wire

// The history of the protocol version. A node sends it on every connection, so that the remote end need not infer
// its features. A change that an earlier node cannot ignore needs a new ALPN name instead.
const (
	// VersionReplicas adds the roster's replicas, and the voters' countersignatures of withdrawals.
	VersionReplicas = 1

	// ProtocolVersion is the version of this program.
	ProtocolVersion = VersionReplicas
)

// ProtocolVersionHeader holds ProtocolVersion in decimal, in each HTTP response of an origin or a replica.
const ProtocolVersionHeader = "Pkgswarm-Protocol-Version"
