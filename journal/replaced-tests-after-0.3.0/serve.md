# Tests changed with the fixes of `serve`

| Test | Change | Reason |
|---|---|---|
| `TestSelectIndexesCopiesOnlyTheSelection` | `binary-all/Packages` is expected to be required, and the listed files have a size. | The old expectation was the bug. An empty index is not required. |
| `TestReleaseThatCannotBeIdentifiedIsLater` | The line without a colon ends the file. A second case has it before `Date`. | In the middle of a file, apt joins such a line to the next field's name, and the parser now does too. |
| `TestReadSourcesJoinsDirectoryAndName`, the fuzz test of the readers | They call `IndexReader{}.ReadSources`. | The function became a method. |
| `serve/invalid-settings-change-nothing.py` | One more case: an empty keyring | Stricter |
| `serve/failed-serve-does-not-replace-later-swarm.py` | The tester's script, with the variant `--after-serve` | Stricter |
