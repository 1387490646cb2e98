package index

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// MaxReplicaCount is the limit on the replicas of a roster.
const MaxReplicaCount = 8

// Replica describes a server that stores every file of a generation before the origin commits its head.
type Replica struct {
	// Address is the HOST:PORT of its HTTP server.
	Address   string    `toml:"address"`
	PublicKey PublicKey `toml:"public-key"`
	// URL, if not empty, is the https URL of a proxy in front of Address.
	URL string `toml:"url,omitempty"`
}

// BaseURL returns the URL from which peers and apt download.
func (r Replica) BaseURL() string { return cmp.Or(r.URL, r.DirectURL()) }

// DirectURL returns the URL of the replica's own HTTP server.
func (r Replica) DirectURL() string { return (&url.URL{Scheme: "http", Host: r.Address}).String() }

// ContentServer is the origin or a replica. Each serves [StatePath], [SessionPath], objects and archive paths.
type ContentServer struct {
	// URL is the base URL for downloads.
	URL string
	// SessionURL is the base URL for sessions. For a replica it bypasses the proxy.
	SessionURL string
	// PublicKey is the key that a replica proves in a session. It is zero for the origin, whose key is ephemeral.
	PublicKey PublicKey
}

// ContentServers returns the origin, followed by the replicas in roster order.
func (r Roster) ContentServers() []ContentServer {
	servers := []ContentServer{{URL: r.OriginURL, SessionURL: r.OriginURL}}
	for _, replica := range r.Replicas {
		servers = append(servers,
			ContentServer{URL: replica.BaseURL(), SessionURL: replica.DirectURL(), PublicKey: replica.PublicKey})
	}
	return servers
}

// ContentServerURLs returns the URL of each of [Roster.ContentServers].
func (r Roster) ContentServerURLs() (urls []string) {
	for _, server := range r.ContentServers() {
		urls = append(urls, server.URL)
	}
	return urls
}

// FindReplica returns the replica that has publicKey.
func (r Roster) FindReplica(publicKey PublicKey) (Replica, bool) {
	replicaIndex := slices.IndexFunc(r.Replicas, func(replica Replica) bool { return replica.PublicKey == publicKey })
	if replicaIndex < 0 {
		return Replica{}, false
	}
	return r.Replicas[replicaIndex], true
}

func (r Roster) validateReplicas() error {
	for replicaIndex, replica := range r.Replicas {
		if parsed, err := url.Parse(replica.DirectURL()); err != nil || parsed.Host != replica.Address ||
			!isHostPort(replica.Address) {
			return fmt.Errorf("replica address %q must be HOST:PORT", replica.Address)
		}
		if replica.PublicKey == (PublicKey{}) {
			return fmt.Errorf("replica %s has no public key", replica.Address)
		}
		if parsed, err := url.Parse(replica.URL); replica.URL != "" &&
			(err != nil || parsed.Scheme != "https" || parsed.Host == "") {
			return fmt.Errorf("replica URL %q must start with https://HOST", replica.URL)
		}
		if strings.TrimSuffix(replica.BaseURL(), "/") == strings.TrimSuffix(r.OriginURL, "/") {
			return fmt.Errorf("replica %s has the origin's URL %q", replica.Address, r.OriginURL)
		}
		for _, other := range r.Replicas[:replicaIndex] {
			if replica.Address == other.Address || replica.PublicKey == other.PublicKey ||
				replica.BaseURL() == other.BaseURL() {
				return fmt.Errorf("replicas %s and %s have the same address, URL or public key",
					other.Address, replica.Address)
			}
		}
	}
	return nil
}

func (e *encoder) writeReplicas(replicas []Replica) {
	e.writeCount(len(replicas))
	for _, replica := range replicas {
		e.writeString(replica.Address)
		e.writeFixed(replica.PublicKey[:])
		e.writeString(replica.URL)
	}
}

func (d *decoder) readReplicas() (replicas []Replica) {
	for range d.readCount("replica count", MaxReplicaCount) {
		replica := Replica{Address: d.readString("replica address length", MaxAddressLength)}
		d.readFixed("replica key", replica.PublicKey[:])
		replica.URL = d.readString("replica URL length", MaxAddressLength)
		replicas = append(replicas, replica)
	}
	return replicas
}

// OmitReplica returns r without the replica that has publicKey, for that replica's own choice of servers.
func (r Roster) OmitReplica(publicKey PublicKey) Roster {
	r.Replicas = slices.DeleteFunc(slices.Clone(r.Replicas), func(replica Replica) bool {
		return replica.PublicKey == publicKey
	})
	return r
}
