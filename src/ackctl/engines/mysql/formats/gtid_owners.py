"""The value of gtid_owned."""

import re

_UUID_PATTERN = re.compile(r"([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})")


def parse_all_owners(gtid_owned: str) -> dict[tuple[str, int], int]:
    """Map each origin, with its tag, and number to a session ID. No separator precedes a UUID."""
    owners, parts = {}, _UUID_PATTERN.split(gtid_owned)
    for server_uuid, entries in zip(parts[1::2], parts[2::2], strict=True):
        origin = server_uuid
        for tag, number, session_id in re.findall(r":(?:([a-z_]\w*)|([0-9]+)#([0-9]+))", entries):
            if tag:
                origin = f"{server_uuid}:{tag}"
            else:
                owners[origin, int(number)] = int(session_id)
    return owners


def parse_owners(gtid_owned: str, server_uuid: str) -> dict[int, int]:
    """Map the server's untagged transaction numbers to session IDs."""
    owners = parse_all_owners(gtid_owned).items()
    return {number: session_id for (origin, number), session_id in owners if origin == server_uuid}
