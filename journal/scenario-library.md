# One scenario library

**Problem.** Each test campaign had brought its own library module. There were 7 `run_check` functions and a `run_scenario`, 2 HTTP mirrors,
and 2 cluster models with a subclass. One runner expected `is_broken` and the others `holds`, so a line copied between two scripts could
invert an assertion. `start_process` waited in one model and not in the other, and `fetch_file` returned bytes in one and a pair in the other.

| Option | Result |
|---|---|
| Keep the old modules as wrappers | Not tried: both vocabularies would stay. |
| Give both models one behavior | Not tried: waiting at each start changes the timing of about 400 scripts. |
| One model that names both behaviors (`spawn_*`, `start_*`), and a mechanical conversion | Chosen. |

A libcst program converted about 550 scripts, and inverted the result of 152. About 20 needed edits of their own, most because they patched the library.
Every script imported its runner from a deleted module, so an unconverted one fails at its import and cannot pass with another meaning.
mypy on the converted scripts found one missing attribute before any run. Command and request timeouts kept their values (25, 30, 60 and 90 s).

These behaviors were unified: every cluster waits for its voters before it is used, every mirror sends bodies in chunks of 8 KiB and listens
on 127.0.0.2 by default, a stop waits at most 60 s, and peers get an empty dpkg status.

**What went wrong.** The last of those made one script assert nothing: `apt/private-source-is-not-prefetched-in-clear-text` relied on the default status
path inside a chroot, and passed because nothing was prefetched. A passing run cannot show such a loss. A search found no other script that relies on the default.

In the first full run, 736 of 746 cases passed. Four scripts were not converted yet, three markers were obsolete, and three scripts failed.
Two of those were then rewritten for changes of the product. The set-up of `recovery/first-voter-catches-up-before-voting` found no tracker majority; [that was a race in the script](bugs/first-voter-test-precedes-catch-up.md).

**Not done.** The near-copies of the redial and restore families are still separate scripts, and only five repeated idioms were folded into the library.
