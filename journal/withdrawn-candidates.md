# A package whose upgrade needs a withdrawn file keeps its version

## Problem

The withdrawn version stayed apt's candidate, so every upgrade failed, including its unrelated security fixes. An operator of `serve`
cannot remove the package from the upstream's signed index. Found by the model tester `user`.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Omit the package from the lists | They would no longer be the ones that the archive has signed. |
| `apt-mark hold` | It changes the administrator's selections, and an explicit request would report the hold instead of the reason. |
| A negative pin on the withdrawn version | apt would select an intermediate version. |
| A high pin on the installed version | It outlives a downgrade of pkgswarm or a failing hook, and then blocks the fix forever. |
| Negative pins on every other version that the lists have now | Chosen. A later version is a candidate even if pkgswarm never runs again. |

A pin does not protect a package from removal. If its installed version needs the installed version of a library, a full upgrade may remove
it to upgrade the library. And a withdrawn file may be a new dependency, such as a kernel. So the hook asks apt for two plans of a full
upgrade, the second with the withdrawn files excluded by `NAME=INSTALLED` or `NAME-`, and pins each installed package that only the first upgrades.

That was not enough: the second plan itself could remove a package, and the pins could hide another suite's upgrade. A failed upgrade is better than
either, so the hook checks its pins with a last plan, and writes none if they remove a package, have no effect, or hide such an upgrade.
Leaving that upgrade unpinned was rejected, because a plain upgrade would then select another version because of the withdrawal.

The hook also runs after dpkg if a pinned package has changed, because the pins would otherwise select the old version of a removed one.

## From plans to relations

Comparing plans made the pins depend on one resolver and one command. A model tester showed four shapes in which that fails, and generated
random graphs of 7 packages: with `Breaks`, apt 2.6 got no pins in 46 of 93, because its resolver gives up on `NAME=INSTALLED`.

| Option | Result |
|---|---|
| Plan with pins instead of arguments | Not built. A plan still omits a phased update and a package that it removes, and it cannot say which upgrade causes a removal. |
| Pin a withdrawn new package too | Not built. apt would select another alternative, and an explicit request would lack the reason. |
| Follow the relations of each candidate | Chosen. No wrong or missing pin in 28 graphs of that generator on each apt. |

A candidate is blocked if it is withdrawn, if apt would install a blocked package for it, or if it is incompatible with the installed version of
a blocked package. The repeated plans for removals are gone. One plan remains, as the check of the pins.
The first version, which compared plans, is in f6a9f37a.

## Relations and a plan

A model tester showed that the relations alone guess apt's choice wrongly: beside a held package, an alternative that cannot be installed, or several providers.
And no check at the update can foresee a later request: for a new package that breaks the kept version, apt removed the kept package with exit code 0.

| Option | Result |
|---|---|
| Imitate holds, installability and provider order | Not built. It would be a second resolver. |
| Take the choice among alternatives from the plan of a full upgrade without pins | Chosen. Four of the five shapes pass. An upgrade that this plan omits still uses the first available alternative, and any of its providers. |
| Pin a withdrawn recommendation, for the fifth shape, `--no-install-recommends` | Not built. A plain upgrade would omit the recommendation for good. The pins cannot depend on a later command line, so this stays open. |
| Refuse every removal of a kept package beside an installation | Not built. It would refuse a package that conflicts with every version. |
| Before dpkg, plan the same installations without pins, and refuse if that upgrades the removed package | Chosen. A second plan has only the packages on the command line, because apt may add a replacement that conflicts with the kept package. |
| Leave backports without a pin, so that `-t` works | Chosen. An installed version that no suite lists has their priority of 100, so it gets 101; a later version of an ordinary suite still outranks that. |

## Cost

The plan without pins adds one run of `apt-get` to an update whose lists have a withdrawn file. The check before dpkg adds up to two, and only if a pinned package is removed, or installed with a target release.
Neither was timed, and the figures below precede them.

With 60,000 packages and a kept one, on apt 3 and a loaded host, the hook took 1.4 to 2.0 s, and 1.2 to 1.6 s when it compared plans (8 runs each).

The remaining figures are those of the version that compared plans.

The hook's time after an update, in seconds, on apt 3. Each cell is the median of three runs, beside other load.

| Packages in the lists | No withdrawal | None in the lists | One in the lists | A package is kept | After dpkg, unchanged |
|---|---|---|---|---|---|
| 6,000 | 0.02 | 0.04 | 0.19 | 0.33 | 0.02 |
| 60,000 | 0.02 | 0.08 | 0.53 | 1.10 | 0.03 |

The check of the pins adds one plan, and each round of avoided removals one plan and one query. With one such round, three runs at a load of about 200
took 0.84 to 1.02 s with 6,000 packages, and 1.8 to 2.2 s with 60,000.

While the lists have a withdrawn file, each update also makes the query for withdrawals, so that a stopped peer hides no undo.

## Limits

The lists need SHA-256 hashes. The machine must know the withdrawal at the update, and be able to start pkgswarm. Otherwise the upgrade fails with the reason, as before.

Tests: `TestOnlyCandidatesThatNeedAWithdrawnFileAreBlocked`, `e2e/scenarios/withdrawal/withdrawal-keeps-other-upgrades.py`, `withdrawn-candidate-keeps-installed-version.py`.
