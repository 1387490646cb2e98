# The peer fetched files in advance that apt never requested

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| `Phased-Update-Percentage: 0` and the packaged unit | apt includes every phased update if `ischroot -t` succeeds (`IsIgnoredPhasedUpdate`, `Configuration::isChroot`). `-t` turns "cannot tell" into success, and an unprivileged process under `ProtectProc` cannot tell. | If plain `ischroot` exits 2, the query sets `Dir::Bin::ischroot` to `false`. The prediction without apt omits phased versions. | `apt/prefetch-respects-phasing.py` |
| The package's defaults, on a tracker | Prefetch is on and apt is not enabled. The peer stored 231 MB, and apt downloaded them again. | The host's own apt must be enabled, or name the gateway. | `packaging/prefetch-requires-enabled-apt.py` |
| apt-file requests `Contents-amd64.gz` once | Every later switch required the new 20 MB, although apt uses pdiffs. | An index above 256 KiB without patches is fetched on request, except `Packages` without pdiffs. | `apt/unused-contents-do-not-delay-update.py` |

## Options that were rejected

- **Always override `ischroot`.** A peer that runs as root in a real chroot would then defer what its apt installs.
- **Reimplement phasing.** The draw uses libstdc++'s `seed_seq` and `uniform_int_distribution`, whose output no standard fixes, and apt exempts security updates.
- **Require an enabled apt under every root.** The peer cannot see how the apt of a container or an image reaches it, and an operator who names that root has asked for it. Only the default was wrong.
- **A new value `prefetch = "auto"` as the package's default.** An edited `peer.toml` would keep the bug.
- **Learn whether apt requests each new `Contents`.** The first publish after the one request would still delay the update, and that is the reported case.
