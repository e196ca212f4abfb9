"""Keeps a token from a stranger who holds a coordinator's port. The Java class TokenSeal explains how."""

import hashlib

ID_LENGTH = 12
PROOF_BYTES = 32


class TokenSeal:
    def __init__(self, token: str) -> None:
        self._secret = token.strip().encode()
        self._digest = hashlib.sha256(self._secret).hexdigest()
        self.id = self._digest[:ID_LENGTH]

    def is_proof(self, reply: object, port: int, nonce: str) -> bool:
        """Whether the reply to a challenge shows that its sender knows the token."""
        if not isinstance(reply, dict):
            return False
        return reply.get("proof") == self._derive(f"proof\n{reply.get('process')}\n{port}\n{nonce}", PROOF_BYTES).hex()

    def header(self, process: str, request: str, body: bytes) -> str:
        """An Authorization header that is good for one request to one coordinator's process."""
        body_digest = hashlib.sha256(body).hexdigest()
        mask = self._derive(f"seal\n{process}\n{request}\n{body_digest}", len(self._secret))
        masked = bytes(a ^ b for a, b in zip(self._secret, mask, strict=True))
        return f"Sealed {self.id}.{body_digest}.{masked.hex()}"

    def _derive(self, subject: str, length: int) -> bytes:
        return hashlib.pbkdf2_hmac("sha256", self._digest.encode(), subject.encode(), 1, length)
