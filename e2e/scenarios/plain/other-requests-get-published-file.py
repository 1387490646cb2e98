#!/usr/bin/env python3
"""Only an immediate installation by apt or apt-get gets plain packages, and one setting turns them off.

Trigger: the archive signs Plain-Hashes, and apt runs with each of the commands below, on apt 2.6 and apt 3. Expected:
the method accepts no plain form for them, although it does for an installation, and a stored published file is
delivered as it is. The control runs only the installation.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.mirror import Mirror
from lib.plain import start_plain_site
from lib.site import RELEASES

RECORD = "sha256sum >>/delivered"
OFF_OPTION = "-o Acquire::IndexTargets::deb::Plain-Hashes::DefaultEnabled=false"
SCRIPTS = [
    "apt-get -y --download-only upgrade && apt-get -y --no-download upgrade",
    f"cd /tmp && apt-get download alpha beta && {RECORD} *.deb && rm *.deb",
    f"cd /var/cache/apt/archives/partial && apt download alpha beta && {RECORD} *.deb",
    "cp /usr/bin/apt-get /usr/bin/other-program && other-program -y upgrade",
    "apt-get -y -o APT::Keep-Downloaded-Packages=true upgrade",
    "mv /etc/apt/apt.conf.d/50downloads /tmp; apt-get -y upgrade; mv /tmp/50downloads /etc/apt/apt.conf.d",
    "mkdir -p /other/var/cache/apt/archives/partial && apt-get -y -o Dir=/other -o Dir::Etc=/etc/apt -o Dir::State=/var/lib/apt"
    " -o Dir::Log=/var/log/apt upgrade",
    "mkdir -p /var/cache/other/partial && apt-get -y -o Dir::Cache::archives=/var/cache/other upgrade",
    f"apt-get -y {OFF_OPTION} upgrade",
]


def record_requests(handler, targets):
    """Reads the requests behind the challenge before it answers, because the method then closes the connection."""
    while handler.path == "/-/challenge" and len(targets) < 2 and (line := handler.rfile.readline().decode()):
        if line.startswith("GET ") and ".deb" in line:
            targets.append(line)


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        targets = []
        gateway = Mirror(intercept=lambda handler: record_requests(handler, targets), host="127.0.0.1")
        for release in RELEASES:
            machine, peer = site.create_swarm_machine(release)
            # A peer would store the published files, and then deliver those whatever the method accepts.
            machine.write_file("etc/apt/apt.conf.d/99gateway", f'Acquire::pkgswarm {{ Gateway "127.0.0.1:{gateway.server_port}"; State-Directory "/none"; }};')
            machine.remove_gateway_key()  # The recorder has no key.
            cases = [(script, False) for script in ([] if IS_CONTROL else SCRIPTS)] + [("apt-get -y upgrade", True)]
            for script, expects_plain in cases:
                targets.clear()
                forms, result = site.run_until_dpkg(machine, script)
                accepts_plain = ["plain-sha256" in target for target in targets if ".deb" in target]
                if forms != ["published"] * 2 or accepts_plain != [expects_plain] * 2:
                    return False, f"{release}: {script!r}: accepts plain: expected {expects_plain}, actual {accepts_plain}: {result.output[-200:]!r}"
                machine.require_success("apt-get clean")
            machine.require_success("rm /etc/apt/apt.conf.d/99gateway")
            for package in site.new_packages:
                peer.run_command("get", package.archive_path)
            if (forms := site.run_until_dpkg(machine, "apt-get -y upgrade")[0]) != ["published"] * 2:
                return False, f"{release}: stored files: expected the published form, actual {forms}"
            machine.require_success(f"apt-get {OFF_OPTION} update")
            if names := [path.name for path in machine.root.glob("var/lib/apt/lists/*Plain-Hashes*")]:
                return False, f"{release}: lists with the setting off: expected none, actual {names}"
        return True, f"{len(cases)} commands requested their expected form"


run_check(check_promise)
