# A server's URL injected messages into apt's protocol

- **Found by:** the model testers `guards` and `boundary`.
- **Symptom:** A URL with newlines after a `#`, from the roster or from a process on the gateway's port, made apt install an unsigned package as root, or made apt's http method write any file. With a NUL, `join` left apt's configuration invalid.
- **Cause:** `url.Parse` does not check a fragment. `NewMessage` and `ReplaceLines` concatenated values, and only `WithHeader` removed control characters. `ReplaceHeader` matched a name's case, which apt ignores.
- **Fix:** `encodeHeader` writes every header. `ValidateServerURL` runs where the origin adds a URL, where overrides are decoded or saved, and where `apt enable` reads a swarm file. Decoding a roster stays lenient, so that a node still opens and replaces one that release 0.3.0 has signed. Overrides also lose keys that are not hashes, and servers beyond the roster's limits.
- **Cost:** A URL with a space, a double quote or a `#` is refused by the origin, and ignored by apt's method. None worked with apt.
- **Tests:** in `e2e/scenarios/apt/`, `signing-key-cannot-install-unsigned-package.py`, `impostor-cannot-install-unsigned-package.py`, `origin-url-cannot-write-file.py` and `join-keeps-apt-configuration-valid.py`; `FuzzValueCannotChangeMessageStructure`.
