package longevity

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	"pkgswarm/internal/testing/testbed"
)

const (
	probeCount = 15
	// announceDelay exceeds the time for which a peer batches its announces.
	announceDelay = 2 * time.Second
)

// probeNewPeers returns the median and the range of each cost of probeCount
// new peers. Other load on the host changes restart times and the batching of messages.
func (s *swarm) probeNewPeers(ctx context.Context) (Measurements, error) {
	var probes []Measurements
	for range probeCount {
		probe, err := s.probeNewPeer(ctx)
		if err != nil {
			return nil, err
		}
		probes = append(probes, probe)
	}
	costs := computeMedians(probes)
	costs.addWithPrefix("min", computePercentiles(probes, 1))
	costs.addWithPrefix("max", computePercentiles(probes, 100))
	return costs, nil
}

// probeNewPeer measures a peer that joins, downloads every package and restarts.
func (s *swarm) probeNewPeer(ctx context.Context) (Measurements, error) {
	peer, err := s.startPeer(ctx)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(peer.StateDirectory)
	defer peer.Kill()
	client := peer.NewClient(s.archive)
	generation, err := client.Refresh(ctx)
	if err != nil {
		return nil, peer.AttachLog(err)
	}
	joined, joinErr := s.measureTraffic(ctx, peer)
	downloadErr := client.Download(ctx, s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), 0, generation), nil)
	costs, trafficErr := s.measureTraffic(ctx, peer)
	restartSeconds, restartErr := measureRestart(ctx, peer, client)
	for name := range costs {
		costs[name] -= joined[name]
	}
	maps.Copy(costs, Measurements{"join_bytes": joined["payload_bytes"], "restart_seconds": restartSeconds})
	return costs, errors.Join(joinErr, downloadErr, trafficErr, restartErr)
}

// measureTraffic returns the piece bytes that peer has received, and the TCP payload that it has
// sent on its open connections. While nobody downloads from it, the session bytes are its
// handshakes, subscriptions, piece maps and answers.
func (s *swarm) measureTraffic(ctx context.Context, peer *testbed.Node) (Measurements, error) {
	sleepErr := testbed.SleepUntil(ctx, time.Now().Add(announceDelay))
	payloadBytes, statusErr := fetchPayloadBytes(ctx, peer)
	traffic := Measurements{"payload_bytes": payloadBytes}
	return traffic, errors.Join(sleepErr, statusErr, peer.Host.RunInNamespace(func() error {
		sockets, err := netlink.SocketDiagTCPInfo(syscall.AF_INET)
		for _, socket := range sockets {
			id, name := socket.InetDiagMsg.ID, "session_bytes"
			address := net.JoinHostPort(id.Destination.String(), strconv.Itoa(int(id.DestinationPort)))
			if slices.ContainsFunc(s.Trackers, func(tracker *testbed.Node) bool { return tracker.Address == address }) {
				name = "announce_bytes"
			}
			if socket.TCPInfo != nil && !id.Destination.IsLoopback() {
				traffic[name] += float64(socket.TCPInfo.Bytes_acked)
			}
		}
		return err
	}))
}
