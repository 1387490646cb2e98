# The clients of a proxy that writes ports shared one limit

- **Found by:** the model tester `assumptions`.
- **Symptom:** Behind a proxy that writes `IP:PORT` in `X-Forwarded-For`, the origin admitted 64 of 80 clients.
- **Cause:** The entry was parsed only as an address.
- **Fix:** It may have a port.
- **Cost:** None.
- **Test:** `network/origin-reads-forwarded-address-with-port.py`.
