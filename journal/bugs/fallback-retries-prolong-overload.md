# Fallbacks retried overloaded servers every second

- **Found by:** a model, in a large run whose congestion at the origin and the mirrors outlasted its load. That run was not traced, so this cause is likely, not proved.
- **Symptom:** While every server failed, one prefetch made 2,960 requests and dials in 10 minutes, whatever the swarm's size. The pool's backoff, at most 8 s, only thinned the requests.
- **Cause:** The pause between two rounds of servers, and between two dials of a session, was 0.5 to 1 s.
- **Fix:** Without a waiting client, a failed round pauses all of a node's requests and dials. The pause doubles up to 5 ms for each peer of the swarm, at most 3 minutes.
  A request that is delivered at 32 KiB/s ends it. With 20,000 peers, that prefetch makes under 60 attempts.
- **Cost:** After an outage of all servers, a background download in a large swarm resumes up to that pause later. Swarms of up to 200 are unchanged.
- **Test:** `TestLargeSwarmRetriesFailingServersRarelyUnlessAClientWaits`
