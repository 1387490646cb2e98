# Changed tests of `serve`'s later fixes

No test was replaced or removed. Each change adds cases, and the earlier ones are unchanged.

| Test | Addition | Reason |
|---|---|---|
| `odd-upstream-that-apt-accepts-is-followed.py` | The variant `--huge-size` | One entry of 2^50 bytes failed the space check for its suite. |
| `TestReleaseReplacesOnlyOneOfItsSuiteOrOneThatNamesTheDirectoryWorse` | Six cases with nested directories | A parent's name no longer corrects. |
| `FuzzReadersReturnOnlyLocalPaths` | The tolerant reader, and two seeds | `serve` uses that reader. |
