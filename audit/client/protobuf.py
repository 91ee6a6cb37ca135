"""As much of the protobuf wire format as unit.proto uses."""
VARINT, FIXED64, BYTES, FIXED32 = 0, 1, 2, 5


def varint(value: int) -> bytes:
    out = bytearray()
    while value > 0x7F:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)
    return bytes(out)


def read_varint(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = data[at]
        at += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, at
        shift += 7


def uint(field: int, value: int) -> bytes:
    return varint(field << 3 | VARINT) + varint(value)


def sint(field: int, value: int) -> bytes:
    return uint(field, value << 1 ^ value >> 63)


def fixed64(field: int, value: int) -> bytes:
    return varint(field << 3 | FIXED64) + value.to_bytes(8, "little")


def nested(field: int, value: bytes) -> bytes:
    return varint(field << 3 | BYTES) + varint(len(value)) + value


class Message:
    def __init__(self, data: bytes) -> None:
        self.numbers: dict[int, int] = {}
        self.parts: dict[int, list[bytes]] = {}
        at = 0
        while at < len(data):
            tag, at = read_varint(data, at)
            field, kind = tag >> 3, tag & 7
            if kind == VARINT:
                self.numbers[field], at = read_varint(data, at)
            elif kind == BYTES:
                size, at = read_varint(data, at)
                self.parts.setdefault(field, []).append(data[at:at + size])
                at += size
            else:
                size = {FIXED64: 8, FIXED32: 4}[kind]
                self.numbers[field] = int.from_bytes(data[at:at + size], "little")
                at += size

    def uint(self, field: int) -> int:
        return self.numbers.get(field, 0)

    def sint(self, field: int) -> int:
        value = self.uint(field)
        return value >> 1 ^ -(value & 1)

    def texts(self, field: int) -> list[str]:
        return [part.decode() for part in self.parts.get(field, [])]

    def messages(self, field: int) -> list["Message"]:
        return [Message(part) for part in self.parts.get(field, [])]
