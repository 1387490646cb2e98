# A long command line hid a local package from the plain form's check

- **Found by:** the model tester `break-trust1`.
- **Symptom:** `apt install` with a long path installed the forged plain form of a pinned archive.
- **Cause:** apt truncates `CommandLine::AsString` to 300 bytes.
- **Fix:** The method reads apt's arguments from `/proc`. A `Packages` file among them counts too, as in apt's `AddVolatileFile`.
- **Cost:** Two reads in `/proc`.
- **Test:** `long-path-does-not-let-pinned-archive-vouch.py`.
