# Tests replaced for withdrawals

| Test | Change | Reason |
|---|---|---|
| `e2e/scenarios/apt/archives-are-independent.py` | Its three refused requests name the withdrawn version, as `NAME=VERSION`. It also requires that the candidate is the installed version. | An installed package whose candidate is withdrawn now stays at its version, so a request by name no longer asks for the file. |

The testers' scripts are unchanged.
