#!/usr/bin/env python3
"""No request uses a scheme that the administrator has disabled.

Trigger: `Dir::Bin::Methods::https` is "false", and apt's mirror redirects the method's comparison to https.
Expected: the https server receives no request of apt. In the control, the mirror does not redirect.
"""

from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.mirror import Mirror, TlsMirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        target = TlsMirror(site.mirror.directory, site.cluster.directory)
        source = Mirror(site.mirror.directory, host="127.0.0.4")
        if not IS_CONTROL:
            source.intercept = lambda handler: handler.send_content(302, b"", {"Location": target.url + handler.path})
        machine = site.create_machine("trixie")
        machine.use_tls_source(target, source.url)
        machine.enable_peer(site.start_peer("--prefetch=off", "--mirror-check-interval=1s"), source.url)
        machine.write_file("etc/apt/apt.conf.d/20disable", 'Dir::Bin::Methods::https "false";\n')
        wait_until(lambda: machine.run_script("apt-get update") and source.requests, "comparison requested", 60)
        return len(target.requests) == 0, f"the https server received {len(target.requests)} requests"


run_check(check_promise)
