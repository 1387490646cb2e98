// Package e2e tests the pkgswarm binary as its users run it: every node is its
// own process with real sockets and disks, and the clients are real apt and dpkg.
package e2e
