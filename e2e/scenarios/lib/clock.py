"""A wall clock offset for one Go child process. The binary and the host's clock stay unchanged."""

import ctypes
import pathlib
import platform
import signal
import struct
import subprocess
from typing import BinaryIO

from lib.check import wait_until
from lib.process import list_thread_states


def list_mappings(process_id: int | str) -> list[tuple[range, str, str]]:
    """Returns the addresses, the permissions and the name of each mapping."""
    rows = [line.split(maxsplit=5) for line in pathlib.Path(f"/proc/{process_id}/maps").read_text().splitlines()]
    return [(range(*(int(address, 16) for address in row[0].split("-"))), row[1], "".join(row[5:])) for row in rows]


def read_vdso_address(process_id: int | str) -> int:
    return next(addresses.start for addresses, _, name in list_mappings(process_id) if name == "[vdso]")


def find_global_pointers(process_id: int, memory: BinaryIO, values: set[int]) -> list[int]:
    """Returns the addresses of the words with one of values in the first two writable mappings, which are .data and .bss."""
    pointer_addresses = []
    for addresses in [addresses for addresses, permissions, _ in list_mappings(process_id) if "w" in permissions][:2]:
        memory.seek(addresses.start)
        content = memory.read(len(addresses))
        for pattern in (struct.pack("<Q", value) for value in values):
            offset = -1
            while (offset := content.find(pattern, offset + 1)) >= 0:
                pointer_addresses.append(addresses.start + offset)
    return pointer_addresses


def set_clock_offset(process: subprocess.Popen[bytes], offset_s: int) -> None:
    """Adds offset_s to CLOCK_REALTIME in process, by redirecting the Go runtime's pointer to the vDSO's clock_gettime.

    A stopped thread may be inside that function, so its code must stay intact. The replacement overwrites the ELF header
    of the process's private copy of the vDSO instead, after the magic number.
    """
    assert platform.machine() == "x86_64"
    own_address = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    assert own_address
    vdso_address = read_vdso_address(process.pid)
    function_address, code_address = own_address - read_vdso_address("self") + vdso_address, vdso_address + 4
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_s; end: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_s) + b"\xc3"
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        pointer_address, = wait_until(lambda: find_global_pointers(process.pid, memory, {function_address, code_address}),
                                      "the runtime has resolved clock_gettime")
        process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: set(list_thread_states(process.pid)) == {"T"}, "every thread has stopped", 60)
            for address, content in (code_address, code), (pointer_address, struct.pack("<Q", code_address)):
                memory.seek(address)
                memory.write(content)
        finally:
            process.send_signal(signal.SIGCONT)
