# The check before dpkg, in a chroot without `/proc`

## Problem

With `DPkg::Chroot-Directory`, the hook starts inside that root, but the withdrawals, the hold and pkgswarm are in apt's own.
A package in apt's cache passes no method, so only the hook can refuse it.

## Options

By the source of apt 3, every hook runs after `chroot`: `DPkg::Pre-Invoke`, `Pre-Install-Pkgs`, `APT::Install::Pre-Invoke` and the JSON hooks. So does each call of dpkg.

| Option | Result |
|---|---|
| A check that apt starts outside the chroot | For cached packages it starts only an external planner there, or a compressor for the planner's log. The first replaces apt's ordering for every installation, and the second cannot fail one. Not built. |
| The withdrawals as apt settings, which the hook gets as input | Not built. Only root may write them, so they would be as old as the last update. |
| Mount a `/proc` | Not built. It needs `CAP_SYS_ADMIN`, which containers lack, and fails in a user namespace. |
| Always fail without `/proc` | Not built. It breaks image builders that work without pkgswarm. |
| A second hook for this case, to keep the usual command short | Not built. nala blocks on a hook that does not read its input, so each installation would start more processes. |
| Move the root below the working directory with `nsenter --root --wd` | It worked on Debian 12. util-linux 2.41 refuses to run without a namespace. |
| **The same with `unshare --root=/usr --wd=.`, or with perl if that is missing or forbidden** | Chosen. It needs only the privilege that apt has just used, and works with a relative path and in a user namespace. |

`..` then leads to the chroot's ancestors. apt's root is the one with `/usr/lib/apt` below which the chroot has its configured path.
For a relative path or a symbolic link, it is the nearest that has the script. The first version took the nearest with apt, and a model tester showed
that this skips the check in a chroot below another Debian root (`withdrawal/chroot-below-another-root-is-checked.py`).
Except for the topmost directory, an ancestor counts only if it, its `usr` and its `etc` belong to the hook's user, and only that user can write to them.
Checking that only in a sticky directory [was a hole](bugs/chroot-hook-runs-file-of-ancestor-owner.md), and so was [accepting a sticky one](bugs/chroot-hook-runs-file-of-sticky-ancestor.md).

## What remains

No mechanism reaches apt's root from every chroot, because that need only contain `sh` and dpkg. The hook fails instead of skipping the check if the chroot
has neither `unshare` nor perl, if its `/usr` is not merged, or if apt's root is itself a chroot that another user owns or can write to. Mounting `/proc` avoids that.
By reading, a chroot without `/proc` that is named by a relative path or a link, and lies inside a further root with pkgswarm, gets that root's check.
