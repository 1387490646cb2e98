# With `sharing = "lan"`, the mirror sent what neighbors stored

- **Found by:** a model tester.
- **Symptom:** The mirror sent 57 to 100% of 40 packages that two neighbors had.
- **Cause:** Without a NAT the tracker does not know the LAN, and it counts no holder that shares only there. It gave a lease for each file, which the peer used before any offer could arrive.
  Files that waited behind others also counted as late, for lack of known sources.
- **Fix:** A lease waits while a LAN neighbor offers the file. Such a peer probes its neighbors with an upgrade's first subscriptions, and waits for their answers.
  Neighbors that deliver count as sources, and a LAN holder is slow only if the whole upgrade is late.
- **Failed attempt:** A wait of 0.15 s without the probe left up to 7% to the mirror, and up to 92% on a starved host.
- **Cost:** Such a peer with LAN neighbors starts an upgrade's mirror requests 0.15 s later, or up to 1 s if a neighbor is silent. A file that the LAN lacks waits up to 2 s while the LAN delivers others.
  A LAN that needs over about 2 s still shares the work with an idle mirror, for P7.
- **Test:** `e2e/scenarios/network/lan-holder-spares-mirror.py`, `TestLeaseOfALANOnlyPeerWaitsOnceForItsNeighbors`.
