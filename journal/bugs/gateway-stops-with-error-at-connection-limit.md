# A gateway at its connection limit could stop with an error

- **Found by:** a test under load.
- **Symptom:** A stop reported "serve HTTP: connection limit reached", and skipped the wait for running handlers.
- **Cause:** The stop failed an `Accept` that waited for a slot, and `ServeHTTP` could see that error before its own cancellation.
- **Fix:** It ignores the error once its context is canceled. That has no cost.
- **Test:** `TestGatewayStopsWithoutErrorWhileAClientWaitsForASlot`
