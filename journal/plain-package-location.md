# Where a plain package lies

At apt's cache path, any query by root deleted it, because apt removes a file of another size there without a lock.
It needed a second link and a record to survive the next run, and the hook read that record beside any path.

| Option | Result |
|---|---|
| Keep the path, and restore the link in a hook | A query between the hook and dpkg still deletes it. Not built. |
| Another `Filename`, with the record | Works on apt 2.6 and 3. The hook still opens a second file. |
| Another `Filename` that has the published hash | Chosen. The name ends in `.deb`, so hooks treat it as before, and starts as apt's does, so `autoclean` understands it. |

apt then treats the file as local. It neither moves nor deletes it, and apt 3 leaves it out of `Fetched`.
The hook after dpkg makes one call of `dpkg-query` and one of `rm`. It compares versions with dpkg only if their texts differ.

A run that keeps its downloads gets no new plain package, but reuses a saved one. Otherwise the usual repair of an
interrupted `apt upgrade`, `apt-get --fix-broken install`, would need a network.

The syncs cost nothing measurable on a loaded virtual machine. In 4 alternating runs until dpkg starts, 10 packages of 1 MB took
0.30 to 0.42 s (0.3.0: 0.30 to 0.54), and 100 took 1.1 to 1.7 s (1.3 to 1.4). A rotating disk was not measured.
