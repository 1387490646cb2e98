# More than one delta for a package

## Problem

Each package had one delta, from its previous version. A machine that lagged applied a chain, and a desktop with both builds of WebKitGTK downloaded their common change twice.
On real packages, a direct delta was smaller than the chain by 25% for OpenSSH and 39% for libssl over two steps, and by 54% for a kernel over three.

## Which direct deltas

| Option | Verdict |
|---|---|
| From the versions with the most holders | A peer keeps retired packages, so every holder of the previous version also holds the older ones. One that installed a plain package holds none. |
| List all as pending, and build only those that peers ask for | Most entries would stay pending forever, in every peer's index. |
| **From the two retained versions before the base** | Chosen. They are built after all ordinary deltas. |

If 2% of the packages change in each of 28 retained generations, independently, a changed package has one such version with probability 43% and two with 11%.
That is 54% more builds. The index grows less: a delta leaves it once a shorter chain reaches its base.

**A trap.** Debian's archive has only two versions of a package, so the package storm makes a third one from the files of the newest. Direct deltas
from those were 13.7 MB against 71.0 MB for the 146 chains, which says nothing about real packages. A storm's figures are valid only without them.

## Siblings

| Format 1, MB | Package | From its own previous version | From the new sibling |
|---|---|---|---|
| `libwebkitgtk-6.0-4` | 24.7 | 12.7 | 2.9 |
| `libjavascriptcoregtk-6.0-1` | 7.8 | 4.6 | 0.6 |

Siblings have the same directory, version and architecture, the same letters in their names, and sizes within a factor of 2. Among the storm's packages that rule
selects these two pairs and no other. The existing families, which replace each number with 0, miss `libwebkit2gtk`.

A sibling delta helps only if the machine also upgrades the sibling. The peer assumes that whenever it has the sibling's base, and counts the deltas that lead to the
sibling as free. If it installs only one of the two, it downloads the sibling's delta as well, and still less than the package.

Two changes on the peer were needed. The search took the first chain with the fewest deltas, which among several of one length was arbitrary; it now takes the fewest bytes.
And two jobs that shared a delta overwrote each other's reserved pieces; the network now skips only what both have reserved.

`delta/lagging-machine-uses-cheapest-delta.py` has two siblings that lag two versions, each of which replaces 300 kB. The machine downloads 305 kB, where four deltas have 1.2 MB.
