# One owner for lists that are ahead of the mirror

Three paths gave apt the peer's release file, each with its own conditions, and one wrote no record. Nothing ended that state.
`aptmethod/ahead` now has the rule for entering it, the record and the rule for leaving it. The method has one function that delivers the file.

## Knowing that the generation has every index

| Option | Result |
|---|---|
| A flag in the head | It changes a signed format, and does not say what is missing. |
| A header with the absent indexes | The peer would load every section, and a peer of 0.3.0 would not send it. |
| `HEAD` for each selected index, with a required space that no disk has | Chosen. 404 means absent, 507 listed, 200 stored. The peer fetches nothing, and 0.3.0 answers alike. |

The selection is what `apt-get indextargets` prints, plus the present lists for sources that the sandbox user cannot read.
An index without a SHA-256 hash cannot be asked for, and counts as listed.

## Returning to the mirror

apt ignores a release file that is older than its present one, and the sandbox user cannot change the lists. So root's hook decides, before the update.

| Option | Result |
|---|---|
| Delete the lists | The update could then get any old release, and an offline machine would be left without lists. |
| Keep the mirror's last file, and restore that | It also deletes the indexes of an offline machine. |
| Decide in the method, and repeat the update from the hook after it | It needs a nested update under the outer one's lock, without that one's options. |
| Fetch only the release files with stock apt into a temporary directory, and install the verified one | Chosen. apt applies the keyring, the credentials and the mirror list, and its own check of the `Date` protects the update that follows. |

That fetch also asks the other repositories once more. It runs only if no server answers and the peer lacks the upgrade.
A record of 0.3.0 has no `Date` of the mirror, so until its next update any release that apt accepts may replace it.

### apt's present release file is part of the verification

The first version fetched into an empty directory. But apt takes the `Signed-By` field, and the rule that a signed source stays signed, from its present file.

| Option | Result |
|---|---|
| Check both rules in Go | It would repeat apt's matching of fingerprints and subkeys, and its options. Not built. |
| Copy the present file into the directory | apt then discards the mirror's earlier file, as its source shows. Not built. |
| Copy it with the latest `Date` of the source | Chosen. apt does not verify a stored file again, so only the limit of the `Date` changes. |

`apt disable` and a hold leave such a copy in the real lists, but only of a file with `Signed-By`: after "not modified", apt verifies the copy and reports a bad signature.
A hold's copy is dated 1970, so a restriction that has no `Valid-Until` and relies on `Acquire::Max-ValidTime` still ends with it.

### Two further reasons to return

With no pending upgrade, the peer has nothing that the later lists are needed for, and a new package could never be installed. So the lists return.

They also return if the sources select an index that the generation lacks. The update that follows then applies the usual rule for going ahead.
"Listed, selected and not in apt's lists" would be true for `binary-all` at every update with a stopped peer, so the record names the indexes that the generation had.

### An update that omits the suite

The hook cannot know which sources a frontend will update, and it deleted the suite's indexes.

| Option | Result |
|---|---|
| Keep the indexes, beside a backdated release file | Not built. The check of a hold would take later indexes for earlier ones. |
| Download the mirror's indexes in the hook | Not built. apt cannot be limited to one source without a copy of its options. |
| Save the lists in `auxfiles` | Not built. apt's sandbox user could replace them. |
| Rename them within the lists directory, and restore them if apt has downloaded no index | Chosen. It needs room for both versions during that update. |

### A server that answers and lacks the packages

| Option | Result |
|---|---|
| Ask the servers for the pending upgrade at each update | Not built. It adds a run of apt's resolver, and the update that follows would go ahead again. |
| Never go ahead to a release after a 404 | Not built. One lagging replica would delay a fix until the next publish. |
| Record the failed package, and add it to the probe | Chosen. The same probe decides the return and the next lead, and passes once the file is back. |

## The swarm disappears between the update and the upgrade

apt has then chosen a version and a hash, and no reachable machine has those bytes. A method can only deliver them or fail.

The attempt was an update that ends only when the whole upgrade is downloaded, as a hook that runs `apt-get -d dist-upgrade`.
The origin was killed after that update:

| Command | With the attempt | Stock apt |
|---|---|---|
| `apt-get upgrade` | exit 0 | exit 0 |
| `apt-get install` of another package that changed in the same publish | exit 100 | exit 0 |

The update cannot know the next command. To pass the second row it would have to download every file that the mirror lacks, or never lead the mirror,
and the second would delay a security fix while mirrors lag. The attempt also makes each update as slow as the upgrade, so it was dropped.
Instead, a peer that prefetches skips its random delay within 5 s of such an update, the error says to update, and that update returns to the mirror.
`apt/upgrade-survives-loss-of-swarm-after-update.py` shows the rest. No test shows the skipped delay, which is 1 ms in a swarm of two.

Two more cases without replicas have the same cause, an only copy that is unreachable or destroyed: an origin that stops right after a publish, and one that is
restored without its store. Their scripts have the variant `--without-replicas`.

## Cost

Seconds for `apt-get update` on loopback, as the fastest of three, in two alternating runs. The host was overloaded, so the figures are rough.
In the last run, apt's own verification was several times slower too: apt 2.6 with 30 suites took 3.5 to 7.4 s with either binary, and then 16 to 20 s.

| apt | Suites | Update | 0.3.0 | Now |
|---|---|---|---|---|
| 2.6 | 3 | no change | 0.68, 0.74 | 0.78, 2.05 |
| 2.6 | 3 | goes ahead | 0.69, 0.86 | 1.01, 3.30 |
| 2.6 | 3 | stays ahead | 0.74, 0.84 | 0.77, 1.86 |
| 3 | 3 | no change | 0.15, 0.19 | 0.20, 0.42 |
| 3 | 3 | goes ahead | 0.18, 0.21 | 0.24, 0.63 |
| 3 | 3 | stays ahead | 0.19, 0.19 | 0.24, 0.56 |
| 3 | 30 | no change | 0.34, 0.52 | 0.58, 1.16 |
| 3 | 30 | goes ahead | 0.58, 0.68 | 0.76, 1.74 |
| 3 | 30 | stays ahead | 0.50, 0.59 | 0.66, 1.27 |

An update that finds lists ahead asks one server for its signed state, and waits up to 4 s if none answers.
