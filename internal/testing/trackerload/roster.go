package trackerload

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/testing/testbed"
)

func formatKeyPath(cluster *testbed.Cluster, trackerIndex int) string {
	return filepath.Join(filepath.Dir(cluster.SwarmPath), "trackers", fmt.Sprintf("%d.key", trackerIndex))
}

// initializeSwarm makes the first trackers the voters, and gives the others a key. It returns all of them.
func initializeSwarm(ctx context.Context, cluster *testbed.Cluster) ([]index.Tracker, error) {
	nodes := cluster.Trackers
	cluster.Trackers = nodes[:min(len(nodes), quorum.MaxVoterCount)]
	err := cluster.InitializeSwarm(ctx)
	if cluster.Trackers = nodes; err != nil {
		return nil, err
	}
	swarm, err := index.LoadSwarm(cluster.SwarmPath)
	if err != nil {
		return nil, err
	}
	roster := swarm.Roster.Trackers
	for len(roster) < len(nodes) {
		publicKey, key, err := ed25519.GenerateKey(nil)
		if err == nil {
			err = index.SaveKey(formatKeyPath(cluster, len(roster)), key)
		}
		if err != nil {
			return nil, err
		}
		address := nodes[len(roster)].Address
		roster = append(roster, index.Tracker{Address: address, PublicKey: index.PublicKey(publicKey)})
	}
	return roster, nil
}

// addTrackers adds the trackers that do not vote to the signed roster.
func addTrackers(ctx context.Context, cluster *testbed.Cluster, roster []index.Tracker) error {
	for trackerIndex := quorum.MaxVoterCount; trackerIndex < len(roster); trackerIndex++ {
		if _, err := cluster.Origin.RunCommand(ctx, "roster", "add-tracker", "--key",
			formatKeyPath(cluster, trackerIndex), roster[trackerIndex].Address); err != nil {
			return err
		}
	}
	return nil
}
