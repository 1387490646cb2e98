# Tests of the pacer, the LAN and the swarm's scale

| Test | Change | Why it is as strict |
|---|---|---|
| `TestInflatedUploadRateStillAdvancesTheRequestForServerBytes` | It is now `TestInflatedUploadRateDoesNotAdvanceTheRequestForServerBytes`. | It enforces the former expected failure, also with 9 false reports. |
| `transfer/long-round-trip-causes-few-duplicates.py` | Only its marker is removed. | |
| `transfer/slow-receiver-does-not-slow-others.py` | Its markers are removed, and it needs an idle host. Only the ports of the slow peer's process are slow, instead of those of all the sender's clients. | The limit is the same, and 0.3.0 fails it. In one of 35 runs both peers together received exactly the slow rate, so the second was evidently among those clients. |
| `network/lan-holder-spares-mirror.py` | Its markers are removed, and its set-up is in `lib/subnet.py`. A new machine repeats an attempt during which the host stalled, through `repeat_after_stall`. | The limit is the same, and 0.3.0 fails it. On a starved host the LAN takes over 2 s, and P7 then requires the mirror. |
