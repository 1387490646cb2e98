# A late holding made the tracker order a second first copy

- **Found by:** `TestMonthlyUploadLimitExemptsTheLANWhileServersRun`, in a full CI run. A LAN peer took a part of a file from the origin.
- **Cause:** To [send fewer announces](../fewer-announces.md), holdings waited until the client's wait had ended. Meanwhile the tracker saw the lease holder as a downloader. A second requester made two downloaders of a file without a holder, which grants origin access.
- **Fix:** A holding that ends a lease is due as soon as the downloads end. Only lease holders send that extra announce.
- **Test:** With 12 processes and the race detector, that test failed 53 of 72 runs before, and none of 72 after.
