# Finding a mirror that has a new generation

**Problem.** Right after a publish all mirrors are stale. Asking 12 mirrors in turn for each of 100 files costs 1,200 requests and 12 round trips before the origin is tried.

| Option | Requests | Round trips | |
|---|---|---|---|
| Each file, each mirror in turn | 1,200 | 12 | counted, not built |
| Read each mirror's signed state first | 12, with bodies | 1 | not built: it fails for mirrors without the metadata directory, and contacts all 12 when they are fresh too |
| **One `GET`, then 11 parallel `HEAD`s, shared by all files of the generation** | 12 | 2 | measured: 128 ms with 50 ms for each answer |

Round trips exclude connection setup. With fresh mirrors the chosen option sends no extra request.

**The shortcut is a guess.** One missing file does not prove that a generation is missing: the mirror may have deleted a retired file. The assumption therefore covers exactly one generation for 8 s, and is dropped when the origin fails. For the same reason the probe timeout is short only while the origin works. The first version always used 2.5 s, which would never have selected a slow mirror that was the only source.

**Bugs that the tests found.** Without a piece hash list, the first version staged a range response as if it were the whole file. The redirect check compared scopes in the wrong direction for proxied requests; its test covers all 16 scope pairs, with and without a proxy.
