# The Debian package and apt's sources

The two sections on apt's sources are superseded by [apt-integration.md](apt-integration.md).

## Problem

A distribution can enable pkgswarm by default only if apt keeps working whatever
happens to the daemon, and if removing the package restores the sources.

## Restoring the sources

| Option | Result |
|---|---|
| Keep a backup of each file, or the old line in a comment | Rejected: restoring discards later edits, such as a release upgrade. |
| Parse and rewrite with a deb822 library | Rejected: it drops comments and changes other repositories' formatting. |
| **Edit the URI in place, and record the inverse in the mirror list** | Chosen. A round trip restores every byte, and later edits survive. |

apt names its package lists after the URI. After a switch in either direction it
would know no packages until the next update, so both commands hard-link the lists
to their new names.

## One setting affects other repositories

The peer rebuilds uncompressed indexes from patches. Under `mirror+file:`, a 404
for `Packages.xz` sends apt to the mirror, so apt must ask for the uncompressed
file first. `CompressionTypes` belongs to the index target, not to the source. The
cost for other repositories is accepted and documented in `docs/fleet.md`.

## Readiness, watchdog and metrics

All three come from the daemon's answer to `status` on its control socket. The
alternative was a callback and a set of collectors in each role. With one source
the numbers cannot disagree, and a daemon whose status blocks is restarted. The
cost is that a metric's help text only names its status field.

The watchdog's 60 s and the gateway's 100 s stall timeout are both below apt's 120 s
timeout. After that timeout apt repeats each request eight times before it fails over.

Only the gateway uses socket activation by default. An activated origin would
restart on the next peer's connection while its operator restores a backup or
rotates a key.

## Measurements

`packaging/test/bootstrap` published 564 Debian 12 packages through reprepro. With
the origin stopped, mmdebstrap installed 555 of them in 92 s, with 240 MB from three
peers and no byte from a server (one run).

`packaging/test/boot` passed both of its runs, under software emulation. An upgrade
with the peer frozen by SIGSTOP took 62 and 65 s, and apt sent no request to the
mirror: the watchdog restarted the peer behind the open socket.
`systemd-analyze security` rates the peer's exposure at 1.4 of 10.
