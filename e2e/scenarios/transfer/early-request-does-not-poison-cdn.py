#!/usr/bin/env python3
"""G1: a peer does not make apt fail, here on another machine that has no pkgswarm.

Kind of fault: a peer requests a path from a mirror before that mirror has the generation, so a cache stores the 404.
Trigger: the mirror is behind a CDN (nginx) that caches a 404 for 10 minutes. A peer downloads a new package
after the publish and before the mirror's synchronization. The mirror then synchronizes.
Expected: stock apt updates from the CDN and downloads that package. In the control, the peer downloads it after
the synchronization.
"""
# expected-failure: stock apt exits 100: .*404

from lib import IS_CONTROL

import socket
import subprocess

from lib.apt import AptRoot, Mirror, write_suite
from lib.client import find_error, run_check
from lib.cluster import run_command, start_cluster, wait_until

CDN_HOST, CDN_PORT = "127.0.0.3", 8080
CDN_URL = f"http://{CDN_HOST}:{CDN_PORT}"
# Release files, indexes and the signed state bypass the cache, which is the most favorable configuration.
NGINX_CONFIGURATION = """daemon off; user root; pid {directory}/nginx.pid; error_log {directory}/error.log; events {{}}
http {{ access_log off; proxy_temp_path {directory}/proxy; client_body_temp_path {directory}/body;
  fastcgi_temp_path {directory}/fastcgi; uwsgi_temp_path {directory}/uwsgi; scgi_temp_path {directory}/scgi;
  proxy_cache_path {directory}/cache keys_zone=cdn:1m;
  server {{ listen {address};
    location / {{ proxy_pass {mirror_url}; }}
    location /pool/ {{ proxy_pass {mirror_url}; proxy_cache cdn; proxy_cache_valid 200 30d; proxy_cache_valid 404 10m; }} }} }}
"""


def check_promise():
    mirror = Mirror()
    with start_cluster([CDN_URL]) as cluster:
        directory, mirror.directory = cluster.directory / "cdn", cluster.directory / "mirror"
        directory.mkdir()
        (directory / "nginx.conf").write_text(
            NGINX_CONFIGURATION.format(directory=directory, address=f"{CDN_HOST}:{CDN_PORT}", mirror_url=mirror.url))
        cdn = subprocess.Popen(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])
        wait_until(lambda: socket.create_connection((CDN_HOST, CDN_PORT)), "nginx listens")

        def synchronize_mirror():
            run_command("rsync", "--archive", "--checksum", "--delete", f"{cluster.archive_directory}/", mirror.directory)

        write_suite(cluster.archive_directory, [("tool", "1", 300_000)], date="Sat, 01 Jan 2022 00:00:00 UTC")
        cluster.publish_archive()
        synchronize_mirror()
        peer = cluster.start_peer()
        write_suite(cluster.archive_directory, [("tool", "2", 300_000)])
        peer.wait_for_generation(cluster.publish_archive())
        if IS_CONTROL:
            synchronize_mirror()
        swarm_root, stock_root = (AptRoot(cluster.directory / name, f"deb [trusted=yes] {CDN_URL} stable main\n") for name in ("swarm", "stock"))
        swarm_root.enable_gateway(peer, CDN_URL, check=True)
        swarm_root.run_program("apt-get", "update", "--error-on=any", check=True)
        swarm_root.run_program("apt-get", "download", "tool=2", cwd=swarm_root.directory, check=True)
        synchronize_mirror()

        stock_root.run_program("apt-get", "update", "--error-on=any", check=True)
        result = stock_root.run_program("apt-get", "download", "tool=2", cwd=stock_root.directory)
        cdn.terminate()
        cdn.wait()
        return result.returncode != 0, f"after the mirror's synchronization, stock apt exits {result.returncode}: {find_error(result.stdout)}"


run_check(check_promise)
