"""A client of the voters' protocol, with a signing key or a voter's key."""

import base64
import ssl
from pathlib import Path

from lib.process import run_command

PKCS8_ED25519_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


def convert_key(directory: Path, key_path: Path) -> Path:
    """Writes the pkgswarm key at key_path to directory in PEM format, and returns that file's path."""
    seed = base64.b64decode(key_path.read_text().strip().split("+", 4)[4])[1:]
    pem_path = directory / "client.key"
    pem_path.write_text(f"-----BEGIN PRIVATE KEY-----\n{base64.b64encode(PKCS8_ED25519_PREFIX + seed).decode()}\n-----END PRIVATE KEY-----\n")
    return pem_path


def create_quorum_context(pem_path: Path) -> ssl.SSLContext:
    certificate_path = pem_path.with_suffix(".crt")
    run_command("openssl", "req", "-x509", "-key", pem_path, "-subj", "/CN=client", "-out", certificate_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate_path, pem_path)
    context.set_alpn_protocols(["pkgswarm-quorum/1"])
    return context
