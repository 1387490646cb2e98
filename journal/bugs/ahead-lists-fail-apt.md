# Lists that were ahead failed apt in two cases

- **Found by:** a model-run [independent check](../independent-checks.md) against stock apt with a lagging mirror.

| Symptom | Cause | Fix | Test in `e2e/scenarios/apt` |
|---|---|---|---|
| After `apt disable`, an upgrade got 404 if `apt.conf` set `Dir::State::lists`. | It looked for lists that are ahead only in the default directory. | It asks `apt-config`. | `disable-leaves-usable-lists.py --moved-lists` |
| With a slow clock, `apt update` failed with "not valid yet" after a publish. | The method chose the later `Date`, even if it was after the clock. | Such a release file is not used while the mirror answers. | `future-release-is-not-used-ahead.py` |
