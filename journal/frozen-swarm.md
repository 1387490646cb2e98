# Detecting a frozen swarm

## Problem

apt asks the peer first. If publishing fails while the mirrors advance, the peer's valid
but old `InRelease` hides every security fix. Trackers may be healthy throughout.

## Options

These were compared by reasoning; only the last was built.

| Option | Flaw |
|---|---|
| Compare the mirrors' `.pkgswarm/state` | A failing publish does not update it. |
| Refuse when the head is older than 10 minutes | Publishes are 6 hours apart. |
| The origin signs a heartbeat | It cannot know that `publish` was never run. An origin outage would send everyone to the mirrors. |
| Poll the mirrors' `InRelease` | 200,000 machines every 5 minutes are 670 requests a second, although few are running apt. |
| **Read a mirror's `Date` when apt asks** | Three 1 KiB range requests for each suite and update. |

The check runs beside the tracker round trip, and is skipped while the head is less than
5 minutes old, so a publish storm sends none.

## Refusing `InRelease` is not enough

apt fails over one file at a time. With a mirror that has no by-hash files, it asks the
peer for plain `Packages` next. The old one gives a hash mismatch, after which apt tries no
other source. So the peer also refuses the suite's mutable paths after it refused `InRelease`.
Packages and by-hash paths are still served. `TestFrozenSwarmDoesNotHideANewerMirror` covers this with real apt.

## Weakness

The peer has no OpenPGP keyring, so a listed mirror can fake a `Date`. That moves index traffic
to apt's fail-over mirror, which is what the machine would use without pkgswarm.
