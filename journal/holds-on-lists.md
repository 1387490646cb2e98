# Holds on apt's lists

## Problem

Only the http method enforced a hold, by URL, and an unreadable record meant "no hold". A `file:` source, an unlisted mirror,
a repository in a subdirectory, a container and a truncated file each let a held machine install a later version.

## Options

| Option | Result |
|---|---|
| Hard-link the lists at `hold`, and restore them after each update | Not built. The peer cannot write apt's directory, a machine may have no lists yet, and every blocked update downloads the new indexes first. |
| Wrap apt's signature method | Not built. It misses `trusted=yes`, and can only fail, not keep the lists. |
| Identity by `Origin` and `Label` | Freezes a security repository of the same publisher, which a test forbids. |
| Identity by `Origin`, `Label`, `Suite` or `Codename`, and a common signer | Chosen. |

The peer reads every release file of the held generation and saves its identity, date and hash. The method turns a later version into
"not modified". For transports that it does not wrap, an update hook deletes later lists, and the dpkg hook refuses them.
Deleting is necessary because apt silently ignores a release file that is older than its lists.

One URL rule remains, for what has no identity: a suite that appears after the hold, and the record of a peer that has not been upgraded.
It needs no knowledge of subdirectories, so `SelectSuiteRoots` is gone.

An empty marker file repeats the hold. The scripts test it without parsing JSON, and it tells a damaged record of a held peer from that of a free one,
which therefore keeps getting updates.
