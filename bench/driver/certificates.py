"""The certificate of stores that serve HTTPS, and how each of their clients comes to trust it.

A router must read each request, so where there is one it serves the HTTPS, and reaches the stores by plain HTTP.
"""

import shutil
import ssl
from pathlib import Path

from .node import output_of
from .pool import CHECKOUT, Layout, Pool

# MinIO looks for these names.
CERTIFICATE, KEY = "public.crt", "private.key"
TRUST_STORE, TRUST_STORE_PASSWORD = "trusted.p12", "not-secret"


def is_served_by_stores(pool: Pool) -> bool:
    return bool(pool.store_certificate) and pool.layout == Layout.LOOPBACK


def make(pool: Pool) -> None:
    if not pool.store_certificate:
        return
    folder = Path(pool.store_certificate)
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    hosts = (pool.client, *pool.stores) if is_served_by_stores(pool) else ("127.0.0.1",)
    names = ",".join(f"IP:{host}" for host in hosts)
    request = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store", "-days", "30"]
    files = ["-keyout", folder / KEY, "-out", folder / CERTIFICATE]
    # Comet's native reader takes no authority's own certificate for a server's.
    extensions = ["-addext", f"subjectAltName={names}", "-addext", "basicConstraints=critical,CA:FALSE"]
    output_of(["openssl", *request, *extensions, *files])
    keytool = Path(output_of([CHECKOUT / "dist/bin/find-java"]).strip()) / "bin/keytool"
    store = ["-keystore", folder / TRUST_STORE, "-storepass", TRUST_STORE_PASSWORD]
    output_of([keytool, "-importcert", "-noprompt", "-file", folder / CERTIFICATE, *store])


def context(pool: Pool) -> ssl.SSLContext | None:
    if not (pool.store_certificate and is_served_by_stores(pool)):
        return None
    return ssl.create_default_context(cafile=Path(pool.store_certificate, CERTIFICATE))


def router_context(pool: Pool) -> ssl.SSLContext | None:
    if not (folder := pool.store_certificate):
        return None
    serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(Path(folder, CERTIFICATE), Path(folder, KEY))
    return serving


def jvm_options(pool: Pool) -> list[str]:
    if not pool.store_certificate:
        return []
    return [
        f"-Djavax.net.ssl.trustStore={Path(pool.store_certificate, TRUST_STORE)}",
        f"-Djavax.net.ssl.trustStorePassword={TRUST_STORE_PASSWORD}",
    ]


def native_environment(pool: Pool) -> dict[str, str]:
    return {"SSL_CERT_FILE": str(Path(pool.store_certificate, CERTIFICATE))} if pool.store_certificate else {}
