# Tests changed with the fixes of apt's trust boundary

| Test | Change | Reason |
|---|---|---|
| `apt/origin-url-cannot-write-file.py`, `apt/signing-key-cannot-install-unsigned-package.py` | New variant `--released-swarm` | The fixed origin refuses the URL, which ends the original cases early. In the variant, release 0.3.0 signs and saves it. |
| `TestListGetsOneAlternateAfterItsEntries` | The request has a `Filename` | apt always sends one, and it now decides whether the file is a release file. The assertions are unchanged. |
