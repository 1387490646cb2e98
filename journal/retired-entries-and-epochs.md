# Retired entries after a snapshot, and recovery from a stolen key

## Retired entries

**Problem.** A snapshot lists live entries only. A peer that loaded one answered 404 for a package in apt's older lists, and a recovered origin accepted new bytes under a retained path.

Putting retired entries into the snapshot was rejected by arithmetic: 28 generations of 2% add 56% to a measured 4.4 MB, above the 6 MB limit, for data that most peers never use. Each section now names a separate retired list. A peer fetches it at its first miss on an immutable path. The origin pays with a second scan of each changed section per publish; that cost was not measured by itself.

An origin recovered from an empty disk now also lists retired files as lost, until their retention ends.

## Stolen key

**Problem.** A catalog never goes backward. A peer that followed a thief to a high generation ignored the genuine swarm even after the root key had replaced the key.

| Option | Verdict |
|---|---|
| A peer goes backward under a new certificate | Breaks P2, and the thief's piece numbers are issued again. |
| The operator names a generation to continue above | The operator may not know it, and the thief can choose 2^63 - 1. |
| The certificate limits what its key may sign | Chosen. The next epoch lies above anything that the thief could sign. |

A forged head can name the genuine snapshot while its delta installs other entries, so a peer applies no delta across an epoch boundary. Forged entries remain answerable as retired paths for the peer's retention; apt's own signature check rejects their content.
