"""Node keys, their certification and revocation by the fleet authority, and the keys of a link."""

import hashlib
import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

import xeddsa
from nacl import bindings
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

KEY_BYTES = 32
SIGNATURE_BYTES = 64
_IDENTITY_PREFIX = b"sheafmesh-identity-1\n"
_REVOCATION_PREFIX = b"sheafmesh-revocation-1"
_REVERT_PREFIX = b"sheafmesh-revert-1"
# A node skips a manifest's unknown fields. So a release whose manifests an earlier one would misread signs them in a
# new format, whose signatures that release refuses. Stored manifests of all earlier formats stay valid.
MANIFEST_FORMAT = 2
_MANIFEST_PREFIX = b"sheafmesh-manifest-%d"
_INTRODUCTION_PREFIX = b"sheafmesh-introduction-1"


def _encode_claim(node_id: str, public_key: bytes) -> bytes:
    return b"sheafmesh-certificate-1" + public_key + node_id.encode()


@dataclass(frozen=True)
class Identity:
    """A node's X25519 secret key and the authority's signature over its id and public key."""

    node_id: str
    secret_key: bytes = field(repr=False)
    signature: bytes

    @cached_property
    def public_key_bytes(self) -> bytes:
        return bindings.crypto_scalarmult_base(self.secret_key)

    @property
    def public_key(self) -> str:
        """The public key in hexadecimal, as `revoked_keys` lists it."""
        return self.public_key_bytes.hex()

    def derive_secret_seed(self, boot_id: bytes) -> int:
        """Return a 256-bit seed that no peer can compute, although every datagram carries `boot_id`."""
        return int.from_bytes(hashlib.blake2b(boot_id, digest_size=32, key=self.secret_key, person=b"seed").digest())

    def sign_introduction(self, claim: bytes) -> bytes:
        """Return an XEdDSA signature, which needs no key but the X25519 one."""
        message = _INTRODUCTION_PREFIX + claim
        # As in Ed25519, the nonce is a keyed hash of the message, so a simulation's datagrams follow from its seed.
        nonce = hashlib.blake2b(message, key=self.secret_key).digest()
        return xeddsa.ed25519_priv_sign(xeddsa.priv_force_sign(self.secret_key, False), message, nonce)

    def to_bytes(self) -> bytes:
        """Return the content of an identity file."""
        return _IDENTITY_PREFIX + self.secret_key + self.signature + self.node_id.encode()

    @classmethod
    def from_bytes(cls, data: bytes) -> "Identity":
        """Parse an identity file."""
        body = data.removeprefix(_IDENTITY_PREFIX)
        id_offset = KEY_BYTES + SIGNATURE_BYTES
        if body == data or len(body) <= id_offset:
            raise ValueError("the data is not a version 1 sheafmesh identity")
        return cls(body[id_offset:].decode(), body[:KEY_BYTES], body[KEY_BYTES:id_offset])


@dataclass(frozen=True)
class Authority:
    """The Ed25519 key that certifies a fleet's nodes. Nodes hold only its public half."""

    seed: bytes = field(repr=False)

    @classmethod
    def generate(cls) -> "Authority":
        """Return a new random authority."""
        return cls(secrets.token_bytes(KEY_BYTES))

    @cached_property
    def _signing_key(self) -> SigningKey:
        return SigningKey(self.seed)

    @property
    def public_key(self) -> str:
        """The verification key in hexadecimal, as `authority_key` holds it."""
        return bytes(self._signing_key.verify_key).hex()

    def issue_identity(self, node_id: str, secret_key: bytes | None = None) -> Identity:
        """Certify `secret_key`, by default a new random one, for `node_id`."""
        secret_key = secret_key or secrets.token_bytes(KEY_BYTES)
        claim = _encode_claim(node_id, bindings.crypto_scalarmult_base(secret_key))
        return Identity(node_id, secret_key, self._signing_key.sign(claim).signature)

    def sign_revocation(self, public_key: bytes) -> bytes:
        """Return the signature that makes the fleet's nodes refuse `public_key`."""
        return self._signing_key.sign(_REVOCATION_PREFIX + public_key).signature

    def sign_revert(self, claim: bytes) -> bytes:
        """Return the signature that makes the fleet's nodes revert a log as `claim` says."""
        return self._signing_key.sign(_REVERT_PREFIX + claim).signature

    def sign_manifest(self, claim: bytes) -> bytes:
        """Return the signature that makes the fleet's nodes apply the manifest that `claim` names."""
        return self._signing_key.sign(_MANIFEST_PREFIX % MANIFEST_FORMAT + claim).signature


def is_certified(authority_key: str, node_id: str, public_key: bytes, signature: bytes) -> bool:
    """Return whether the authority signed `public_key` for `node_id`."""
    return _is_signed(authority_key, _encode_claim(node_id, public_key), signature)


def is_revocation_signed(authority_key: str, public_key: bytes, signature: bytes) -> bool:
    """Return whether the authority signed the revocation of `public_key`."""
    return _is_signed(authority_key, _REVOCATION_PREFIX + public_key, signature)


def encode_revert_claim(log_id: int, order_round: int, entry_id: Sequence[int]) -> bytes:
    """Return what the authority signs in an order of `order_round`, to return a log to the entry `entry_id`."""
    return b"".join(value.to_bytes(8, "big") for value in (log_id, order_round, *entry_id))


def is_revert_signed(authority_key: str, claim: bytes, signature: bytes) -> bool:
    """Return whether the authority signed the revert that `claim` describes."""
    return _is_signed(authority_key, _REVERT_PREFIX + claim, signature)


def is_manifest_signed(authority_key: str, claim: bytes, signature: bytes) -> bool:
    """Return whether the authority signed the manifest that `claim` names."""
    prefixes = (_MANIFEST_PREFIX % number for number in range(MANIFEST_FORMAT, 0, -1))
    return any(_is_signed(authority_key, prefix + claim, signature) for prefix in prefixes)


def is_introduction_signed(public_key: bytes, claim: bytes, signature: bytes) -> bool:
    """Return whether the node with the certified X25519 `public_key` signed `claim`."""
    verification_key = xeddsa.curve25519_pub_to_ed25519_pub(public_key, False)
    return _is_signed(verification_key.hex(), _INTRODUCTION_PREFIX + claim, signature)


def _is_signed(verification_key: str, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(bytes.fromhex(verification_key)).verify(message, signature)
    except BadSignatureError:
        return False
    return True


@dataclass(frozen=True, repr=False)
class LinkKeys:
    """One end's keys for a link. `shared_secret` is equal at both ends and seeds the link's restriction maps."""

    send_key: bytes
    receive_key: bytes
    shared_secret: bytes


@lru_cache(maxsize=8192)
def derive_link_keys(identity: Identity, peer_public_key: bytes) -> LinkKeys:
    """Derive one key per direction from the X25519 agreement of the two certified keys."""
    agreement = bindings.crypto_box_beforenm(peer_public_key, identity.secret_key)

    def derive_key(label: bytes) -> bytes:
        return hashlib.blake2b(label, key=agreement, digest_size=KEY_BYTES).digest()

    return LinkKeys(
        derive_key(b"from" + identity.public_key_bytes), derive_key(b"from" + peer_public_key), derive_key(b"sheaf")
    )
