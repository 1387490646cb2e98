package index

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func newRosterWithReplicas() Roster {
	return editRoster(newExtendedRoster(), 2, func(roster *Roster) {
		roster.Replicas = []Replica{
			{Address: "first.example:80", PublicKey: PublicKey{1}},
			{Address: "[::1]:8080", PublicKey: PublicKey{2}, URL: "https://proxy.example/archive"},
		}
	})
}

func TestReplicasSurviveTheEncoding(t *testing.T) {
	expected := newRosterWithReplicas()
	if actual, err := decodeRoster(expected.encode()); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
}

func TestContentServersListTheOriginAndEachReplica(t *testing.T) {
	expected := []ContentServer{
		{URL: "http://localhost", SessionURL: "http://localhost"},
		{URL: "http://first.example:80", SessionURL: "http://first.example:80", PublicKey: PublicKey{1}},
		{URL: "https://proxy.example/archive", SessionURL: "http://[::1]:8080", PublicKey: PublicKey{2}},
	}
	if actual := newRosterWithReplicas().ContentServers(); !slices.Equal(actual, expected) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestMergeTakesTheLaterListOfReplicasAsAWhole(t *testing.T) {
	base := newRosterWithReplicas()
	earlier := editRoster(base, 3, func(roster *Roster) { roster.Replicas = roster.Replicas[:1] })
	later := editRoster(base, 4, func(roster *Roster) { roster.Replicas = roster.Replicas[1:] })
	for _, merged := range []Roster{earlier.mergeChanges(later), later.mergeChanges(earlier)} {
		if !slices.Equal(merged.Replicas, later.Replicas) {
			t.Errorf("expected %+v, actual %+v", later.Replicas, merged.Replicas)
		}
	}
}

func TestInvalidReplicaIsRefused(t *testing.T) {
	for replica, expected := range map[Replica]string{
		{Address: "host", PublicKey: PublicKey{3}}:                         "must be HOST:PORT",
		{Address: "host/path:80", PublicKey: PublicKey{3}}:                 "must be HOST:PORT",
		{Address: "host:80"}:                                               "no public key",
		{Address: "host:80", PublicKey: PublicKey{3}, URL: "http://proxy"}: "https://HOST",
		{Address: "host:80", PublicKey: PublicKey{1}}:                      "the same address",
		{Address: "first.example:80", PublicKey: PublicKey{3}}:             "the same address",
		{Address: "origin:80", PublicKey: PublicKey{3}}:                    "the origin's URL",
	} {
		roster := newRosterWithReplicas()
		roster.OriginURL, roster.Replicas = "http://origin:80/", append(roster.Replicas, replica)
		if err := roster.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("replica %+v: expected an error with %q, actual %v", replica, expected, err)
		}
	}
}
