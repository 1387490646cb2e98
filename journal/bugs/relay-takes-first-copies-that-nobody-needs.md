# A relay took first copies that all of its subscribers had

- **Found by:** the fault schedules 9554, 9571 and 9595 ([upgrade-checks.md](../upgrade-checks.md#the-three-failures-of-the-peer-share)).
- **Symptom:** Peers that did not need a large file fetched it from the origin for about a second after its last client had it.
- **Cause:** The origin does not know what the mirrors have sent, so it offers those pieces as first copies. `admitFirstCopy` limits a relay by its
  unsent copies. A piece that every subscriber has leaves none, so the relay took such pieces at the rate of its downlink until the unsubscription came.
  This cause was found by reading. It fits the observation, but the three schedules were not repeated.
- **Fix:** A relay declines a piece that every subscriber has.
- **Cost:** None measured.
- **Test:** `TestRelayTakesNoFirstCopyThatEverySubscriberHas`
