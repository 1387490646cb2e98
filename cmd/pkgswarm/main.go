// Command pkgswarm distributes a Debian archive peer to peer.
package main

import (
	"os"

	"pkgswarm/internal/cli"
)

func main() {
	os.Exit(cli.Execute(cli.NewRootCommand()))
}
