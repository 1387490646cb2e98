# The baseline commit

The tag `baseline` is commit `fb1854cfc21dbc0f70a4b9419c411e1fcb695287`. It is the first
commit with the demo and the end-to-end tests for real apt and dpkg, held peers and
mirror-only peers.

The 100-peer measurement ran on its ancestor 5652480, with `pkgswarm-bench generations`
(seed 1, 5,000 packages, 2 GB, five generations). All 500 upgrades were verified. Demand
was 1,114.7 MB and 119.1 MB was compulsory. Servers sent 147.1 MB against a limit of 271.7 MB.

The baseline already has the offer protocol, relays and the gateway's redirect, because
they were in the first design. A comparison with it therefore shows only the later tuning.
