# `serve` published another suite with the same Codename

- **Found by:** the model tester `guards`.
- **Symptom:** After one false answer of the upstream, `stable` stayed at `stable-proposed` for good.
- **Cause:** A matching `Codename` sufficed, and the later `Date` then kept the right release out.
- **Fix:** A release that names its directory better replaces the other, and never the reverse. Lists go ahead only if both fields match.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/serve/serve-refuses-suite-with-same-codename.py`
