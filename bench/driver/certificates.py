"""The certificate of stores that serve HTTPS, and how each of their clients comes to trust it."""

import ssl
from pathlib import Path

from .node import output_of
from .pool import CHECKOUT, Pool

# MinIO looks for these names.
CERTIFICATE, KEY = "public.crt", "private.key"
TRUST_STORE, TRUST_STORE_PASSWORD = "trusted.p12", "not-secret"


def make(pool: Pool) -> None:
    if not pool.store_certificate:
        return
    folder = Path(pool.store_certificate)
    folder.mkdir(exist_ok=True)
    names = ",".join(f"IP:{host}" for host in (pool.client, *pool.stores))
    request = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store", "-days", "30"]
    files = ["-keyout", folder / KEY, "-out", folder / CERTIFICATE]
    output_of(["openssl", *request, "-addext", f"subjectAltName={names}", *files])
    keytool = Path(output_of([CHECKOUT / "dist/bin/find-java"]).strip()) / "bin/keytool"
    store = ["-keystore", folder / TRUST_STORE, "-storepass", TRUST_STORE_PASSWORD]
    output_of([keytool, "-importcert", "-noprompt", "-file", folder / CERTIFICATE, *store])


def context(pool: Pool) -> ssl.SSLContext | None:
    return ssl.create_default_context(cafile=Path(folder, CERTIFICATE)) if (folder := pool.store_certificate) else None


def jvm_options(pool: Pool) -> list[str]:
    if not pool.store_certificate:
        return []
    return [
        f"-Djavax.net.ssl.trustStore={Path(pool.store_certificate, TRUST_STORE)}",
        f"-Djavax.net.ssl.trustStorePassword={TRUST_STORE_PASSWORD}",
    ]
