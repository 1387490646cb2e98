# A slow start made a fast link rebuild everything

- **Found by:** a model tester.
- **Symptom:** After 2.5 s at 300 kB/s, an upgrade took 11 s on an unlimited link, against 2.6 s with stock apt.
- **Cause:** One second of transfer counted as the link's rate. The planner then left the network idle to save bytes, so it never measured again.
- **Fix, partial:** A first measurement is provisional until its transfer has had 1 MiB or 5 s, and the network stays in use meanwhile. That upgrade takes 2.7 to 3.0 s.
- **Open:** A slow start that outlasts the probe has the old effect: 12.9 s against 6.0 s after 6 s at 300 kB/s. Only a network that is never idle would notice, and that gives up the saved bytes.
- **Cost:** Up to 1 MiB more for an upgrade on a link below 1 MB/s, if the processor is the bottleneck.
- **Test:** `TestNetworkStaysInUseUntilASlowMeasurementIsCertain`, `e2e/scenarios/delta/one-slow-response-does-not-select-rebuild.py --throttled`; `--long` shows the rest.
