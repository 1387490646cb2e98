#!/usr/bin/env python3
"""docs/guides/networks.md: a peer needs no network configuration.

Kind of fault: the failure of an optional socket option is fatal. The code assumes that every kernel permits Reno.
Trigger: setsockopt(TCP_CONGESTION) fails with EPERM, as for an unprivileged user if the host's
net.ipv4.tcp_allowed_congestion_control omits reno. That setting is global, so a seccomp filter gives the error here.
Expected: the peer starts and delivers a file. The control installs no filter.
"""
# expected-failure: the peer exits: .*TCP_CONGESTION

from lib import IS_CONTROL

import ctypes
import errno
import socket
import struct
import subprocess

from lib.client import run_check
from lib.cluster import start_cluster

SETSOCKOPT_NUMBER, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 54, 22, 2  # x86-64
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 0x50000, 0x7FFF0000


def refuse_congestion_control():
    # Offsets in struct seccomp_data: 0 is the system call's number, 24 and 32 are its second and third arguments.
    instructions = [(LOAD_WORD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 5, SETSOCKOPT_NUMBER), (LOAD_WORD, 0, 0, 24), (JUMP_IF_EQUAL, 0, 3, socket.IPPROTO_TCP),
                    (LOAD_WORD, 0, 0, 32), (JUMP_IF_EQUAL, 0, 1, socket.TCP_CONGESTION),
                    (RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.EPERM), (RETURN, 0, 0, SECCOMP_RET_ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    if ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(instructions), ctypes.addressof(code))):
        raise OSError("prctl(PR_SET_SECCOMP) failed")


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file("pool/tool_1_all.deb", b"content")
        generation, peer = cluster.publish_archive(), cluster.start_peer()
        peer.kill_process()
        peer.process = subprocess.Popen([cluster.binary_path, "peer", "--state-directory", peer.state_directory, *peer.arguments],
                                        stderr=subprocess.PIPE, text=True, preexec_fn=None if IS_CONTROL else refuse_congestion_control)
        try:
            return True, f"the peer exits: {peer.process.communicate(timeout=5)[1].splitlines()[-1]}"
        except subprocess.TimeoutExpired:
            peer.wait_for_generation(generation)
            return peer.fetch_file("pool/tool_1_all.deb") != content, "the peer runs and answers the request"


run_check(check_promise)
