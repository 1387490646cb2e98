package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNamedPeerInheritsOnlyTheMachinesSettings(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"own.toml": "listen = ':1'\nmax-upload-rate = '1MB/s'\n",
		"shared.toml": "listen = ':2'\nmax-upload-rate = '2MB/s'\nsharing = 'lan'\nprefetch = 'all'\n" +
			"export-directory = '/srv'\nsite-cache = 'cache:9978'\n",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	command := newPeerCommand()
	err := command.ParseFlags([]string{
		"--config", directory + "/own.toml", "--shared-config", directory + "/shared.toml",
		"--swarm=a", "--state-directory=b",
	})
	if err == nil {
		err = command.PreRunE(command, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]string{
		"listen": ":1", "max-upload-rate": "1MB/s", "sharing": "lan", "prefetch": "installed",
		"export-directory": "", "site-cache": "",
	} {
		if actual := command.Flag(key).Value.String(); actual != expected {
			t.Errorf("%s: expected %q, actual %q", key, expected, actual)
		}
	}
	for _, key := range sharedKeys {
		if command.Flag(key) == nil {
			t.Errorf("the shared key %s is no flag", key)
		}
	}
}
