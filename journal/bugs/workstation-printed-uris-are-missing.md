# `apt-get --print-uris` named files that the mirror lacked

- **Found by:** the model tester `workstation`.
- **Symptom:** Another HTTP client got 404 for a printed URL until the mirror had synchronized.
- **Cause:** As in [desktop-disable-leaves-lists-ahead](desktop-disable-leaves-lists-ahead.md), the peer's lists are ahead of the mirror,
  and only the method falls back to the origin. apt prints the URL without a request to the method.
- **Rejected, not attempted:** Taking every release file from the mirror would delay each publish until that mirror has synchronized.
- **Open.** `e2e/scenarios/workstation-printed-uris-are-missing.py` is an expected failure.
