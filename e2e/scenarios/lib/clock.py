"""A wall clock offset for one child process. The binary and the host's clock stay unchanged."""

import ctypes
import pathlib
import platform
import signal
import struct
import subprocess

from lib.check import wait_until


def read_vdso_address(process_id: int | str) -> int:
    line, = (line for line in pathlib.Path(f"/proc/{process_id}/maps").read_text().splitlines() if line.endswith("[vdso]"))
    return int(line.split("-")[0], 16)


def set_clock_offset(process: subprocess.Popen[bytes], offset_s: int) -> None:
    """Adds offset_s to CLOCK_REALTIME in process, by replacing clock_gettime in its private copy of the vDSO."""
    assert platform.machine() == "x86_64"
    own_address = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    assert own_address
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_s; end: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_s) + b"\xc3"
    process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: all(path.read_text().rpartition(")")[2].split()[0] == "T"
                               for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stat")), "every thread has stopped")
        address = own_address - read_vdso_address("self") + read_vdso_address(process.pid)
        with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
            opcode, displacement = struct.unpack("<Bi", ctypes.string_at(own_address, 5))
            memory.seek(address + 5 + displacement if opcode == 0xE9 else address)  # The entry point may be only a jump.
            memory.write(code)
    finally:
        process.send_signal(signal.SIGCONT)
