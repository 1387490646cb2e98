package index

import (
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestStateBecomesVisibleWhileItsWriteHangs(t *testing.T) {
	key := GenerateKey()
	swarm := &Swarm{Name: "test", RootKey: DerivePublicKey(key)}
	certificate, err := swarm.SignCertificate(key, KeyCertificate{Serial: 1, SigningKey: swarm.RootKey})
	testcheck.RequireNoError(t, err)
	state, err := swarm.SignState(key, certificate, newExtendedRoster(), &Head{Generation: 1})
	testcheck.RequireNoError(t, err)
	holder, err := OpenStateHolder(swarm, filepath.Join(t.TempDir(), "state"))
	testcheck.RequireNoError(t, err)

	holder.writeMutex.Lock()
	result := make(chan error, 1)
	go func() { result <- holder.Merge(state) }()
	testcheck.WaitUntil(t, "the state is visible", func() bool { return holder.State() == state })
	holder.writeMutex.Unlock()
	testcheck.RequireNoError(t, <-result)
}
