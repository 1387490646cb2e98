#!/usr/bin/env python3
"""Publishes repeatedly while strace fails one kind of system call in one daemon, and audits every node after each round.
Usage, as root: syscallfaults.py SEED DURATION_S ROLE[,ROLE...] [SYSCALL[,SYSCALL...]]; roles are origin, tracker, peer and replica.
It prints each violation with its fault, starts a new cluster after one, and exits 1 if there was any."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib.archive import generate_content
from lib.check import try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.mirror import Mirror
from lib.package import build_version, write_archive
from lib.protocol import parse_state
import collections, contextlib, hashlib, http.client, json, random, subprocess, tempfile, time

ERRORS = {"openat": "EMFILE", "newfstatat": "EIO", "fstat": "EIO", "getdents64": "EIO", "fsync": "EIO", "fdatasync": "EIO", "renameat": "ENOSPC", "renameat2": "ENOSPC",
          "unlinkat": "EIO", "linkat": "ENOSPC", "pwrite64": "ENOSPC", "pread64": "ENOMEM", "statfs": "EIO"}
rng, deadline, roles = random.Random(sys.argv[1]), time.monotonic() + float(sys.argv[2]), sys.argv[3].split(",")
syscalls, counts = sys.argv[4].split(",") if len(sys.argv) > 4 else list(ERRORS), collections.Counter()


def fetch_body(node, path):
    with contextlib.suppress(OSError, http.client.HTTPException):
        status_code, body = node.fetch_response(path, 20)
        return body if status_code == 200 else None


def run_rounds(cluster):
    """Returns the violations of the first round that has any."""
    origin, replica = cluster.origin, cluster.spawn_exporter("--poll-interval", "1s", name="replica")
    peer = cluster.spawn_peer("--poll-interval", "1s", "--deltas", "always", name="peer")
    nodes, packages, retained, copies, withdrawn = {"origin": origin, "tracker": cluster.trackers[0], "peer": peer, "replica": replica}, {}, {}, {}, {}
    for version in range(1, 12):
        if time.monotonic() > deadline: break
        withdrawal = rng.choice(list(packages.values())) if packages and rng.random() < 0.25 else None
        for name in {*rng.sample("abcdef", 2 if packages else 6), *([withdrawal.name[-1]] if withdrawal else [])}:
            packages[name] = build_version(cluster.directory, f"pkg{name}", str(version), 700_000 if name == "a" else 60_000, 4000)
        write_archive(cluster.archive_directory, packages.values())
        cluster.write_file(f"extra/{version % 3}/notes", generate_content(version, 40_000))
        live = {str(path.relative_to(cluster.archive_directory)): path.read_bytes() for path in cluster.archive_directory.rglob("*") if path.is_file() and ".pkgswarm" not in path.parts}
        role, syscall, violations = rng.choice(roles), rng.choice(syscalls), []
        fault, trace_path = f"{syscall}:error={ERRORS[syscall]}:when={rng.choice([1, 1, 2, 3, 5, 8])}+{rng.choice([2, 5, 11, 1000])}", cluster.directory / "trace"
        wait_until(nodes[role].get_status, f"{role} started")
        tracer = subprocess.Popen(["strace", "-f", "-y", "-o", trace_path, "-e", f"trace={syscall}", "-e", f"inject={fault}", "-p", str(nodes[role].process.pid)], stderr=subprocess.PIPE)
        assert b"attached" in tracer.stderr.readline()
        is_withdrawn = withdrawal and cluster.origin.try_command("withdraw", withdrawal.sha256).returncode == 0
        result = cluster.try_publish()
        time.sleep(0.3)
        for path in sorted(live, key=lambda path: "Release" not in path) if result.returncode == 0 else ():
            violations += [f"B11 {path}" for node in (peer, origin) if fetch_body(node, path) not in (None, live[path]) and path.startswith("pool/")]
        with contextlib.suppress(RuntimeError):
            if role in ("peer", "replica") and rng.random() < 0.5: nodes[role].run_command(rng.choice(["verify", "clean"]))
        tracer.terminate(); tracer.communicate()
        injected = [line[-190:] for line in trace_path.read_text().splitlines() if "INJECTED" in line]
        counts.update(rounds=1, errors=len(injected))
        if nodes[role].process.poll() is not None: return [f"{role} {fault}: the daemon exited", nodes[role].log_path.read_text()[-1500:]]
        if is_restarted := rng.random() < 0.2: nodes[role].restart_process()
        if withdrawal:
            if not is_withdrawn: origin.run_command("withdraw", withdrawal.sha256)
            withdrawn[withdrawal.archive_path] = retained.pop(withdrawal.archive_path)
        for _ in range(2):
            if result.returncode: result = cluster.try_publish()
        if result.returncode: return [f"{role} {fault}: C2 the retry fails: {result.stderr}", *injected[:5]]
        generation = json.loads(result.stdout)["generation"]
        retained.update({path: content for path, content in live.items() if path.startswith("pool/")})
        if parse_state((cluster.archive_directory / ".pkgswarm/state").read_bytes())["generation"] < generation: violations.append("C7 the archive has an old state")
        violations += [f"C1 C8 {path}" for path, content in {**retained, **live}.items() if read_if_present(origin.format_blob_path(content)) != content]
        if fetch_body(peer, "dists/stable/Release") not in (None, live["dists/stable/Release"]): violations.append("G2")
        for node, field in (peer, "generation"), (replica, "exported_generation"):
            if not try_wait_until(lambda: node.get_status().get(field, 0) >= generation, 20): violations.append(f"B9 E7 {node.get_status()}"); continue
            entries = {path: entry for path, entry in node.list_files().items() if not path.startswith(".") and "/by-hash/" not in path}
            if {path: entry["sha256"] for path, entry in entries.items()} != {path: hashlib.sha256(content).hexdigest() for path, content in live.items()}: violations.append(f"B4 C6 {set(live) ^ set(entries)}")
            for path, content in live.items():
                if node is replica and read_if_present(replica.export_directory / path) != content: violations.append(f"E2 {path}")
                if fetch_body(node, path) != content: violations.append(f"B10 {path}"); continue
                mtime = node.format_blob_path(content).stat().st_mtime_ns
                if copies.setdefault((field, content), mtime) != mtime: violations.append(f"B7 {path}")
        for path, content in withdrawn.items():
            paths = [replica.export_directory / path, *(node.format_blob_path(content) for node in (origin, peer, replica))]
            violations += [f"R7 {path}" for path in paths if not try_wait_until(lambda: not path.exists(), 10)]
        if violations: return [f"{role} {fault} is_restarted={is_restarted}: {violations[:4]}", *injected[:3], *nodes[role].log_path.read_text().splitlines()[-2:]]
    return []


tempfile.tempdir = tempfile.mkdtemp()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", tempfile.tempdir], check=True)
while time.monotonic() < deadline:
    mirror = Mirror()
    with start_cluster([mirror.url], tracker_count=1) as cluster:
        mirror.directory = cluster.archive_directory
        if lines := run_rounds(cluster): counts.update(violations=1); print(*lines, sep="\n    ")
subprocess.run(["umount", "--lazy", tempfile.tempdir]); os.rmdir(tempfile.tempdir)
print(dict(counts))
sys.exit(bool(counts["violations"]))
