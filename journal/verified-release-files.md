# Verifying the peer's release file

The method chose between two release files by fields that nobody had verified. Whoever has the swarm's key could thus
[freeze apt](bugs/unsigned-date-froze-apt.md), or [install code through a source with `trusted=yes`](bugs/roster-claimed-unverified-source.md).

## Options

| Option | Result |
|---|---|
| Only split the armor as apt does | Needed, but an edited signed text still wins the comparison. apt then rejects it, and never sees the mirror's file. |
| Verify with `origin/aptkeyring` | It would have to repeat apt's choice of keyrings, fingerprints, inline keys and policy. Not built. |
| Run apt's `gpgv` or `sqv` method with the request's `Signed-By` | Chosen. |
| Refuse `trusted=yes` sources only at `join` | A source that is added later, or a machine that joined with 0.3.0, stays exposed. |
| Ask apt at each update which sources are trusted | The sandbox user cannot read private sources, and `indextargets` tells only for sources that have lists. |

apt does not tell a method whether it will verify a file. So the method always requires a signature, and `Named-URLs` is the only exception.
Even there, signed present lists or a valid `InRelease` at the mirror end the exception. One case remains: at the first update of a named source whose
mirror has only a detached signature, a forged later file makes apt fail with its own error.

The package's scripts passed every recorded URL to `--archive-url`, which would have named the roster's. They now use a hidden flag.
0.3.0 did not record who chose a URL, and its roster may have changed since, so no earlier URL counts as named.

## What a signature does not cover

Besides the armor header and the unhashed area, the text itself is malleable: gpgv is known to ignore NUL at the end of a line, and Sequoia to take a
carriage return for a line end. Neither was reproduced here. A file with either counts as one that cannot be identified.

## Cost

Only a file that differs from apt's present one and would be delivered is verified, beside the other checks.
[The measurements](lists-ahead-of-the-mirror.md#cost) include it.
