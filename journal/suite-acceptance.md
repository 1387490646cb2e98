# Accepting the suites that apt accepts

## Problem

`publish --keyring` ran `gpgv` and parsed dates by its own rules. It acknowledged suites that every machine then rejected, and a
minimal Debian 13 has no `gpgv`.

The differential test came first: 83 suites, each given to `apt-get update` and `apt-get download` of apt 2.6.1 and 3.0.4, and to
`publish --dry-run --keyring`.

    go test ./e2e -run BothAptVersions -v

| | Accepts, but an apt rejects | Refuses, but both accept |
|---|---|---|
| b9e6a2a | 27 | 13 |
| Now | 0 | 0 |

The rules were written from these same cases, so they show agreement only there. The two apts disagree on 11 suites: apt 3 rejects nine that
apt 2.6 accepts, and accepts a signature by a key that has since expired, and a good signature followed by a false one.

## Options

| Option | Why not |
|---|---|
| Run `gpgv` or `sqv`, whichever exists | The decision would depend on the origin's distribution, and apt adds rules of its own to both. |
| Accept what either apt accepts | Some machines would reject an acknowledged publish. |
| **Verify with ProtonMail/go-crypto, and require both** | The binary already linked it for the demo. The policy is a copy that must follow apt's. |

Its `clearsign` package was not used: it skips text before the message, which apt rejects.

## Wrong guesses

- Both apts ignore a `Packages` file, and exit 0, if `Release` lists only its compressed forms. The first cases for gzip, lzma and lz4 tested that by accident.
- A malformed `Date` is only a warning, but a malformed `Valid-Until` is an error. `+0100` is malformed.
- One empty line after the signature of `InRelease` is an error. A wrong `Hash:` header is not.
- apt 3's policy file allows Brainpool curves until 2028, yet Debian's `sqv` rejected such a key.

apt verifies every listed hash. For a Debian archive that means a second pass with MD5 over each new package, so it is done only with
`--keyring`, and the hash cache remembers the result. Its cost was not measured.

## Limits on expansion

A 1.3 MB `Packages.xz` took the origin past 2 GB, because it kept one record for each paragraph and imported whatever size `Release`
listed. It now keeps one record for each file, and refuses a listed size above 200 times the compressed one (Debian's ratio is 6)
before it decompresses. A limit on all paths could not stop symlinks that fan out without also refusing real archives, so only
paths below symlinks are limited.

Just below the limit, with 1.39 MB that expand to 242 MB, a publish took 3 s and 65 MB for repeated paragraphs, and 100 s and 68 MB for
newlines (one run each, load average 150). Symlinks with 2^31 paths were refused in 25 ms.

## Files that users edit

Configuration, swarm and key files and armored keyrings go through `config.DecodeText`. Of 62 generated variants of the first three, one
gave another result without a message: a swarm name in Unicode form D changes the swarm's ID. That is left as it is, because normalizing
would change the ID of a swarm that was created with such a name. Lone carriage returns were rejected and are now accepted. The first version
replaced invalid UTF-8, which would have turned a Latin-1 path into another path; it is an error again.
