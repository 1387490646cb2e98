# Several archives on one machine

## Problem

apt had one gateway setting. A distribution plus a company archive is the normal case, and a second `apt enable` had to be refused.

## Options

| Option | Result |
|---|---|
| One peer for several swarms | Rejected: every part of the peer has one signed state, and a fault or a hold of one archive would reach the others. |
| A chain of methods, one for each archive | Rejected: one more process for each archive and host, and each would keep its own account of apt's queue, which must see every request. |
| One method process that routes each request (kept) | The existing code runs unchanged for each archive, on a view of apt's configuration in which that archive is selected. |

apt starts one process for each host, and one host can have two archives, so the process cannot select an archive at its start.

## What had assumed one archive

| State | Failure with two archives | Now |
|---|---|---|
| The marker of an unusable peer | One stopped peer disabled all. | One marker for each archive |
| A hold recognizes a suite by its identity, at any URL | Two archives with the same key and `Origin` held each other. | A request or list of an enabled archive gets only that archive's hold; any other gets every hold. |
| The records of lists that are ahead | `apt disable` deleted the other archive's lists, and a mirror counted as lagging by another archive's date. | Filtered by the source of the list |
| The prefetch read the default archive's URLs | A named peer would have planned the distribution's sources with its own indexes. | It selects the archive by the swarm's identity. |

Withdrawals remain a union. They name content, apply to every repository already, and the hook before dpkg does not know a file's source.

## Settings

A named peer that ignored `/etc/pkgswarm/peer.toml` would share with the internet on a machine that has `sharing = "lan"`.
One that inherited all of it would take the other's port, export directory and replica key. It therefore inherits a list of keys.

A socket unit would need a port in a drop-in below `/etc/systemd`, beside the one in `peer.toml`. It only saves a fallback to the mirror during a restart, so there is none.
