# The request for an https mirror's state followed a redirect to http

- **Found by:** a model-run independent check, and the model tester `operator`.
- **Symptom:** `serve` requested `.pkgswarm/state` in clear text.
- **Cause:** Only requests for a client's files could require TLS.
- **Fix:** Every request for the state, and the inspection's for a release file, requires TLS if the server's URL has it.
- **Cost:** An https server that redirects to http, which apt refuses too, counts as one without a state.
- **Test:** `serve/serve-follows-no-redirect-to-http.py`.
