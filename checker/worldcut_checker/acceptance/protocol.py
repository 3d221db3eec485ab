"""Sessions: order, repeats, reconnects, replacement, eviction and restore."""

from ..client import describe_answer
from .world import World

MAX_SESSION_COUNT = 8


async def check_pipelining(world: World) -> None:
    _, client = await world.connect_new_player()
    gold, _ = await client.get_holdings()
    payment = {"kind": "pay", "to": world.take_character(), "amount": gold // 3 + 1}
    for _ in range(3):
        await client.connection.send_frame(client.build_frame(payment))
        await client.send_action(payment)
    answers: dict[int, str] = {}
    while len(answers) < 3:
        frame = await client.connection.wait_for_frame("result")
        answers[frame["seq"]] = describe_answer(frame)
    ordered = [answers[seq] for seq in sorted(answers)]
    world.expect("actions start in order", ordered, ["ok", "ok", "insufficient_funds"])
    await client.connection.send_frame(client.build_frame({"kind": "consume"}, generation=0))
    expected = gold - 2 * (gold // 3 + 1)
    world.expect("gold after repeats", (await client.get_holdings())[0], expected)
    with_unknown_field = await client.run_action({"kind": "inspect"}, extension=1)
    world.expect("a frame with an unknown field", describe_answer(with_unknown_field), "ok")


async def check_minimal_reconnect(world: World) -> None:
    """A client that echoes no `resume` still gets its unacknowledged results again."""
    _, first = await world.connect_new_player()
    result = await first.run_action({"kind": "loot"})
    await first.wait_until_durable()
    first.connection.abort()
    second = await world.connect_client(first.hello)
    world.expect("next_seq after a reconnect", second.next_seq, 2)
    world.expect("the repeated result", await second.connection.wait_for_frame("result"), result)
    await second.wait_until_durable()
    third = await world.connect_client(first.hello | {"ack_seq": 1})
    world.expect("next_seq after an acknowledgement", third.next_seq, 2)


async def check_replaced_connections(world: World) -> None:
    delayed = await world.open_connection()
    _, first = await world.connect_new_player()
    holdings = await first.get_holdings()
    second = await world.connect_client(first.hello | {"resume": first.sync["resume"]})
    answer = describe_answer(await first.run_action({"kind": "loot"}))
    world.expect("an action on a replaced connection", answer, "replaced")
    await delayed.send_frame(first.hello)
    answer = describe_answer(await delayed.wait_for_frame("sync"))
    world.expect("a delayed hello", answer, "replaced")
    world.expect("holdings on the newest connection", await second.get_holdings(), holdings)


async def check_evicted_session(world: World) -> None:
    _, first = await world.connect_new_player()
    await first.get_value("loot")
    await first.wait_until_durable()
    for index in range(MAX_SESSION_COUNT):
        await world.connect_client(first.hello | {"session": f"newer-{index}"})
    for fields in ({"resume": first.sync["resume"]}, {"ack_seq": 1}):
        answer = describe_answer(await world.send_first_frame(first.hello | fields))
        world.expect(f"an evicted session with {fields}", answer, "session_expired")


async def check_restore_without_resume(world: World) -> None:
    """A connected client that has never echoed `resume` is told of a restore all the same."""
    cluster = world.cluster
    _, client = await world.connect_new_player()
    holdings = await client.get_holdings()
    target_id = await cluster.create_snapshot()
    await client.get_value("loot")
    await client.wait_until_durable()
    later_id = await cluster.create_snapshot()
    await cluster.run_command("snapshot", "restore", target_id)
    client.sync = await client.connection.wait_for_frame("sync")
    client.next_seq = 1
    observed = (client.sync.get("restored"), client.sync.get("next_seq"))
    world.expect("the sync after a restore", observed, (target_id, 1))
    world.expect("holdings after a restore", await client.get_holdings(), holdings)
    ids = [snapshot["id"] for snapshot in await cluster.query_json("snapshot", "list")]
    world.expect("later snapshots stay, and a newer one follows", later_id in ids[:-1])
