# A purge emptied the target of a link at `/etc/pkgswarm/archives`

- **Found by:** a model tester.
- **Symptom:** Every file of the operator's directory was deleted.
- **Cause:** `postrm` entered the link, and owns every name in that directory.
- **Fix:** It deletes only the link, as release 0.3.0 did.
- **Cost:** None.
- **Test:** `packaging/purge-keeps-symlinked-settings.py`
