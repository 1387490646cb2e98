# `apt-get --print-uris` named files that the mirror lacked

- **Found by:** the model tester `workstation`.
- **Symptom:** Another HTTP client got 404 for a printed URL until the mirror had synchronized.
- **Cause:** As in [desktop-disable-leaves-lists-ahead](desktop-disable-leaves-lists-ahead.md), the peer's lists are ahead of the mirror,
  and only the method falls back to the origin. apt prints the URL without a request to the method.
- **Failed attempt:** With `mustFollowMirror` true for every source, this script, `desktop-disable-leaves-lists-ahead.py` and
  `desktop-origin-outage-fails-upgrade.py` passed. But apt then showed only its mirror's generation, so a publish reached no machine before
  that mirror, and every update loaded it. That removes what the swarm is for, and was not kept.
- **No other fix:** The printed URL consists of the source, which A1 leaves unchanged, and a path from the signed list. It works only if the list is never ahead of the mirror.
- **Open.** `e2e/scenarios/apt/printed-uris-exist.py` is an expected failure.
