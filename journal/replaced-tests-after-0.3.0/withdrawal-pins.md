# Tests changed with the checks of the withdrawal pins

No existing test changed. Apart from markers, the tester's scripts changed as follows.

| Test | Change |
|---|---|
| `withdrawal/kept-dependency-shows-reason.py` | It also requires the reason in the update's output. It covers `apt-get download NAME`, which `apt/archives-are-independent.py` had dropped. |
| `withdrawal/package-rollback-ends-withdrawal-pins.py` | One line of its description is deleted. |
