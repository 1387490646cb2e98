# apt's lists differed from its mirror's

**Rule:** the method always compares with the mirror that apt chose, and lists are ahead only if their files stay reachable.
[The decision](../lists-ahead-of-the-mirror.md) has the options. The scripts are in `e2e/scenarios/apt`.

| Cause | Script |
|---|---|
| A head under 5 minutes old was not compared. | `young-head-shows-mirror-update` |
| The method tried a list's entries itself, and a hung one hid the next. | `hung-list-entry-shows-update` |
| A slow mirror, one without `InRelease`, an equal `Date` or another archive lost the comparison. Found while applying the rule. | `unusual-mirror-shows-update` |
| apt could not reach the origin, for its scheme, its proxy or an unknown URL. | `container-installs-ahead-of-mirror`, `upgrade-works-with-package-only-proxy` |
| The downloader did not use apt's methods. | `nala-installs-ahead-of-mirror`, `disable-leaves-usable-lists` |
| The uncompressed indexes did not fit. | `several-indexes-fit-on-disk`, `peer-index-fits-on-disk` |
| apt asked a lagging mirror for a new package, whose 404 a cache can keep. | `lagging-mirror-gets-no-early-request` |
