"""X.509 certificates for the nodes' HTTP APIs, from an authority whose key derives from the fleet's."""

import hashlib
import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

# Like the nodes' mesh keys, the certificates do not expire (RFC 5280, 4.1.2.5), and a reset clock does not reject them.
_VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
_VALID_UNTIL = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)


class CertificateAuthority:
    """It uses P-256, since browsers do not accept Ed25519 certificates."""

    def __init__(self, fleet_name: str, authority_seed: bytes) -> None:
        # 31 bytes are always below the order of the curve.
        secret = hashlib.blake2b(key=authority_seed, person=b"sheafmesh tls", digest_size=31).digest()
        self._key = ec.derive_private_key(int.from_bytes(secret) + 1, ec.SECP256R1())
        self._name = _create_name(f"sheafmesh {fleet_name}")

    def create_root_certificate(self) -> bytes:
        """Return the PEM certificate that clients trust."""
        usage = x509.KeyUsage(
            digital_signature=False,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=True,
            encipher_only=False,
            decipher_only=False,
        )
        builder = x509.CertificateBuilder().add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        return self._sign_certificate(builder.add_extension(usage, critical=True), self._name, self._key.public_key())

    def issue_certificate(self, node_id: str, hosts: Iterable[str]) -> tuple[bytes, bytes]:
        """Return a PEM certificate for the names and IP addresses `hosts`, and its new PEM key."""
        key = ec.generate_private_key(ec.SECP256R1())
        builder = (
            x509.CertificateBuilder()
            .add_extension(x509.SubjectAlternativeName(map(_convert_host, sorted(set(hosts)))), critical=False)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        )
        certificate = self._sign_certificate(builder, _create_name(node_id), key.public_key())
        return certificate, key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())

    def _sign_certificate(
        self, builder: x509.CertificateBuilder, subject: x509.Name, public_key: ec.EllipticCurvePublicKey
    ) -> bytes:
        return (
            builder.subject_name(subject)
            .issuer_name(self._name)
            .public_key(public_key)
            .serial_number(x509.random_serial_number())
            .not_valid_before(_VALID_FROM)
            .not_valid_after(_VALID_UNTIL)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .sign(self._key, hashes.SHA256())
            .public_bytes(Encoding.PEM)
        )


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _convert_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())
