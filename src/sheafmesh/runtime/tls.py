"""TLS for the HTTP API: the contexts of a node and of its clients."""

import logging
import ssl
from collections.abc import Sequence
from pathlib import Path

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.runtime.keys import read_private_file

_logger = logging.getLogger(__name__)


class ServerCertificate:
    """The context for a node's next connection. It follows the `tls` files, so a renewal needs no restart."""

    def __init__(self, config: NodeConfig, alpn_protocols: Sequence[str] = ()) -> None:
        """Raise `InputError` if the files are unusable."""
        self._config, self._alpn_protocols = config, alpn_protocols
        self._paths = [Path(config.tls.certificate_file), Path(config.tls.key_file)] if config.tls else []
        self._change_times = self._read_change_times()
        self._context = create_server_context(config, alpn_protocols)

    def get_context(self) -> ssl.SSLContext | None:
        """Return None without a `tls` table. While the files are unusable, as during a renewal, keep the last one."""
        if (change_times := self._read_change_times()) != self._change_times:
            self._change_times = change_times
            try:
                self._context = create_server_context(self._config, self._alpn_protocols)
            except InputError as error:
                _logger.error("node %s keeps its previous certificate: %s", self._config.id, error)
        return self._context

    def _read_change_times(self) -> list[int]:
        try:
            return [path.stat().st_ctime_ns for path in self._paths]
        except OSError:
            return []


def create_server_context(config: NodeConfig, alpn_protocols: Sequence[str] = ()) -> ssl.SSLContext | None:
    """Return the context of a node that has a `tls` table, or raise `InputError`."""
    if config.tls is None:
        return None
    read_private_file(config.tls.key_file)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    if alpn_protocols:
        context.set_alpn_protocols(alpn_protocols)
    try:
        # The empty password makes an encrypted key an error, and not a prompt.
        context.load_cert_chain(config.tls.certificate_file, config.tls.key_file, password="")
    except OSError as error:
        raise InputError(
            f"tls.certificate_file {config.tls.certificate_file!r} and tls.key_file {config.tls.key_file!r}: "
            f"expected a PEM certificate and its unencrypted key: {error}"
        ) from error
    return context


def create_client_context(ca_file: Path | str | None) -> ssl.SSLContext:
    """Return a context that trusts the authorities in `ca_file`, or else the system's, and checks the host name."""
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InputError(f"{ca_file}: expected PEM certificates: {error}") from error


def create_pinned_context(certificate_file: Path | str) -> ssl.SSLContext:
    """Return a context that trusts only the first certificate in `certificate_file`, at any address."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    try:
        text, footer, _ = Path(certificate_file).read_text("ascii", "ignore").partition(ssl.PEM_FOOTER)
        context.load_verify_locations(cadata=text + footer)
    except (OSError, ValueError) as error:
        raise InputError(f"tls.certificate_file {str(certificate_file)!r}: {error}") from error
    return context
