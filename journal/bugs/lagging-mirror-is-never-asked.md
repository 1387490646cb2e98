# A mirror without the release file was not asked even as the only source

- **Found by:** a review of the guarantees against the requirements.
- **Symptom:** A client got 503 although a mirror had the package, because the origin was down and that mirror was still synchronizing.
- **Cause:** [A choice](../early-mirror-requests.md) that protected caches from a 404.
- **Fix:** Once the content servers have failed and no neighbor offers the file, an awaited download asks each such mirror once, with a random query and `no-store`. Only a positive answer leads to a plain request.
- **Cost:** A cache that ignores both can keep a 404 for that one file.
- **Test:** `lagging-mirror-is-last-resort.py`
