# Following an archive that somebody else owns

## Problem

Only an archive's owner could try pkgswarm. `publish` needed a complete local copy, refused a copy of one architecture, and
the first swarm took `init`, three daemons and a copied `swarm.toml`. All figures below are single runs on a loaded host.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How files reach the origin | A directory that the ordinary publish reads, with one new option: a listed index may be absent | Importing from HTTP into the store saves the second copy on file systems without reflinks, but needs a second publish path, with its own garbage collection for incomplete downloads. Running debmirror or apt needs their configuration, and changes a tree in place. |
| Layout | Downloads by hash, and a tree of hard links that is rebuilt before each publish | With downloads into the tree, a refused release has already replaced the indexes, and a crash leaves a mix. With links, a suite is only a map from paths to hashes, so a refusal needs no undo. |
| Unit of a publish | One suite, each with its own loop | With one loop, a first download of 90 GB or one expired suite delays the security suite. |
| HTTP | The mirror pool's client | A second client would repeat the stall, proxy and redirect-scope rules. |
| Ports | One. The first byte, read with `MSG_PEEK`, tells the tracker's TLS from the origin's HTTP. | The next port number may be taken, and is a second firewall rule. A wrapper that replays the byte hides the socket from code that sets its options. |
| Default address | The source of the default route | A host's name often resolves only on that host. |
| Service | `serve enable` writes a drop-in and starts a unit with the origin's user and directory | With its own directory, `report`, `roster` and `withdraw` would each need a flag. `Conflicts=` with the origin's unit would stop a real origin before `serve` refused its directory. |
| `join` | Installs the servers of the signed roster | `--root-key` authenticates only the key. The file's mirrors choose which apt sources use the peer, so they must be signed too. |

The origin sends its original swarm file, because the file's sequence number encodes the swarm's creation time. `join` cannot
authenticate that number over http.

## Wrong guesses

- **Passing the keyring to the publish as a second check.** A publish verifies every suite. After a change of the keyring, one
  suite with the old signature blocks all others, and two block each other for good. The follower now verifies on arrival, and
  hashes the stored release files before each publish.
- **One suite at a time always makes progress.** After a restore of the copy, two records are older than the generation, and the
  date check refuses each publish because of the other suite. A failed publish is now repeated with the other suites' refused releases.

Both were found by reading; `serve/suites-advance-after-restore.py` fails without the changes.

## Debian's `bookworm-updates`

The suite of 8 January 2027, `main`, amd64, copied unchanged to a loopback server and verified with `debian-archive-keyring.gpg`:

| Step | Result |
|---|---|
| First start to acknowledged publish | 0.5 s, 56 requests, 28.6 MB, 38 packages |
| A check without a change | One request, for the 55 kB `InRelease` |
| apt with amd64, i386 and `deb-src` | Its only requests to the upstream: `InRelease`, `Sources` and the i386 `Packages` |
| `apt-get download` of all 38 packages on two machines | Exit code 0; apt requested no package from the upstream |

| Upstream | First machine | Second machine | Its bytes from the first |
|---|---|---|---|
| Unlimited rate | under 1 s | under 1 s | 0.2 of 28.4 MB |
| 20 Mbit/s | 12 s | 1 s | 25.0 of 28.4 MB |
| Unlimited, with a signed mirror rate of 1 Mbit/s | under 1 s | 1 s | 28.3 of 28.4 MB |
| Removed from the mirrors | 1 s, all from the origin | 1 s | 28.4 of 28.4 MB |

**Open:** the first machine took every package from the upstream, also at 20 Mbit/s, although the origin was idle and had them.
The scheduler treats the upstream as any mirror, and spares the origin. Where `serve` is on the machines' LAN, that sends a
second copy over the WAN link, unless the operator removes the mirror. The prefetch after a publish was not measured.
