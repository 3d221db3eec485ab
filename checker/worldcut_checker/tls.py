"""A self-signed certificate for a loopback cluster, and a test of the endpoints that use it."""

import contextlib
import ssl
import subprocess
from http.client import HTTPException

from websockets.asyncio.client import connect

from .cluster import Cluster, build_overrides
from .connection import CONNECTION_ERRORS


def enable_tls(cluster: Cluster) -> list[str]:
    """Makes the checker's clients use TLS, and returns the options that make the nodes serve it."""
    certificate, key = (cluster.history.directory / name for name in ("tls.pem", "tls.key"))
    # `status` warns about a certificate with the default validity of 30 days.
    command = "openssl req -x509 -days 365 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256"
    names = "-subj /CN=checker -addext subjectAltName=IP:127.0.0.1"
    constraints = "-addext basicConstraints=critical,CA:FALSE"
    arguments = [
        *f"{command} {names} {constraints}".split(),
        "-out",
        str(certificate),
        "-keyout",
        str(key),
    ]
    subprocess.run(arguments, check=True, capture_output=True)
    cluster.tls_context = ssl.create_default_context(cafile=certificate)
    paths = {"tls_certificate": certificate, "tls_key": key}
    roles = ("gateway", "manager")
    return build_overrides({f"{role}.{name}": paths[name] for role in roles for name in paths})


async def check_endpoints(cluster: Cluster) -> None:
    record_observation = cluster.history.record_observation
    status = await cluster.get_status()
    token = (cluster.directory / "credentials" / "admin-token").read_text().strip()
    url, headers = f"{status['dashboard']}/api/status", {"Authorization": f"Bearer {token}"}
    observed = [url[:6], cluster.fetch_http_status(url, headers), cluster.fetch_http_status(url)]
    subject = "the admin API's scheme, and its status with and without the token"
    record_observation("interface", subject, observed, [["https:", 200, 401]])

    served_urls = []
    with contextlib.suppress(OSError, HTTPException):
        cluster.fetch_http_status(url.replace("https:", "http:"))
        served_urls.append(url)
    for url in status["gateways"]:
        with contextlib.suppress(*CONNECTION_ERRORS):
            async with connect(url.replace("wss:", "ws:"), proxy=None):
                served_urls.append(url)
    record_observation("interface", "endpoints that answer without TLS", served_urls, [[]])
