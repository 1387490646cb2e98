# `serve` never added a compressed index that arrived late

- **Found by:** the model tester `break-serve`.
- **Symptom:** `Packages.xz` stayed absent until the next release, if `Packages.gz` had arrived first.
- **Cause:** A form's failure was dropped once another form was stored.
- **Fix:** The form is requested again with the backoff of the omitted files. The release does not wait for it.
- **Cost:** While an upstream lacks a listed compressed form, each retry reads the indexes again: hourly, after the backoff.
- **Test:** `serve/late-compressed-index-is-published.py`.
