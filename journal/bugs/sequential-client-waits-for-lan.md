# With `sharing = "lan"`, a sequential client waited after each file from the LAN

- **Found by:** a model tester. It was a regression of [this fix](user-lan-holder-is-unused.md).
- **Symptom:** 200 packages of 40 kB, of which a neighbor had every second one, took 14.5 to 19 s instead of 2.4 s. A client that pipelines, such as apt, was not affected.
- **Cause:** A lease waits until the LAN has been quiet for 0.15 s. The previous file's offer and pieces restarted that time.
- **Fix:** A file that is the only download, and would wait so, has a probe with its subscriptions. The neighbors' answers end the wait at once. The packages take 2.2 s, and the neighbor still sends its half.
- **Cost:** One probe for each LAN neighbor and such file. If a busy holder answers before it offers, the mirror sends that file.
- **Test:** `TestSequentialClientWaitsOneRoundTripAfterAFileFromTheLAN`
