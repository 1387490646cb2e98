#!/usr/bin/env python3
"""A command exits 130 after an interrupt, and doctor reports only what it has found.

Trigger: doctor gets SIGINT while it waits for the status of a paused peer.
Expected: exit code 130. The control interrupts status instead.
"""
from lib import IS_CONTROL
import os
import signal
import subprocess
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.process import run_command


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        peer, name = cluster.start_peer(), "status" if IS_CONTROL else "doctor"
        peer.pause_process()
        os.waitpid(peer.process.pid, os.WUNTRACED)
        command = subprocess.Popen([cluster.binary_path, name, "--state-directory", peer.state_directory], text=True, stdout=subprocess.PIPE,
                                   stderr=subprocess.STDOUT, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        wait_until(lambda: f"pid={command.pid}," in run_command("ss", "--unix", "--processes"), f"{name} connected")
        command.send_signal(signal.SIGINT)
        output = " ".join(command.communicate(timeout=60)[0].split())
        return command.returncode == 130, f"the interrupted {name} exits {command.returncode}: {output[:300]}"


run_check(check_promise)
