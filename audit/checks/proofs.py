"""An owner's proof, checked by docs/reference/archive-format.md and against the unit's own records."""
import hashlib
import json
import struct
from base64 import b64decode
from typing import Any

from ..history import History, Proof, fields, owner_of
from . import ed25519
from .cases import Cases, stored_records

KEY_BYTES = 32


def proofs_are_signed(history: History) -> Cases:
    for proof in history.proofs:
        text, _, signature = json.loads(proof.document)["checkpoint"].rpartition("signature ")
        key = b64decode(proof.trusted_key)[-KEY_BYTES:]
        yield ed25519.signed(key, text.encode(), b64decode(signature)), (proof.unit, text, signature)


def proofs_lead_to_the_checkpoint(history: History) -> Cases:
    for proof in history.proofs:
        document = json.loads(proof.document)
        tree = fields(document["checkpoint"])["tree"]
        for leaf in document["leaves"]:
            segment = _hash(b"\0", _hash(leaf["link"].encode()))
            yield _root(segment, leaf["segment_path"]) == tree, (proof.unit, leaf["link"])
            yield _root(_unit_leaf(proof.unit, leaf), leaf["unit_path"]) == fields(leaf["link"])["units"], leaf


def proofs_hold_the_records(history: History) -> Cases:
    for proof in history.proofs:
        own = {(each.epoch, each.revision, each.delivered_w, each.in_force_ms)
               for each in stored_records(history) if each[:2] == proof[:2]}
        owners = {leaf["owner"] for leaf in json.loads(proof.document)["leaves"]}
        differences = own ^ _proved_records(proof)
        rightful = {owner_of(proof.unit), *(each.owner for each in history.handovers if each.unit == proof.unit)}
        yield not differences and bool(owners) and owners <= rightful, (proof[:2], owners, differences)


def _proved_records(proof: Proof) -> set[tuple[int, int, int, int]]:
    return {(epoch, revision, delivered_w, in_force_ms) for leaf in json.loads(proof.document)["leaves"]
            for epoch, revision, *_, report, delivered_w, in_force_ms in leaf["commands"] + leaf["late"] if report}


def _unit_leaf(unit: str, leaf: dict[str, Any]) -> bytes:
    def packed(form: str, rows: list[list[int]]) -> bytes:
        return b"".join(struct.pack(form, (epoch << 16) + revision, *values) for epoch, revision, *values in rows)

    names = (struct.pack(">i", len(name)) + name for name in [unit.encode(), leaf["owner"].encode()])
    return _hash(b"\0", bytes.fromhex(leaf["salt"]), *names, struct.pack(">i", len(leaf["commands"])),
                 packed(">qqiibii", leaf["commands"]), packed(">qbii", leaf["late"]))


def _root(node: bytes, path: list[str]) -> str:
    for step in path:
        sibling = bytes.fromhex(step[1:])
        node = _hash(b"\1", sibling, node) if step[0] == "L" else _hash(b"\1", node, sibling)
    return node.hex()


def _hash(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()
