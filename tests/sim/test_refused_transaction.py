from ackctl.sim.resp import encode_array


async def test_no_write_after_a_refused_multi_is_committed(cluster):
    (primary,) = await cluster.start_members(0, None)
    client = await primary.open_client()
    client.writer.write(b"".join(map(encode_array, ([b"MULTI"], [b"SET", b"key", b"1"], [b"EXEC"]))))
    assert (await client.read_reply()).startswith("-ERR")
    await primary.write_marker()
    assert await (await primary.open_client()).run_command("GET", "key") is None
