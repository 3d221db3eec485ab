"""Bad input must get a clear error and change nothing."""

import asyncio
import base64
import json
from typing import Any

from ..client import describe_answer
from ..cluster import WORKLOAD_PATH, Cluster, list_object_ids
from ..history import Json
from ..players import MISSING_OBJECT_ID
from .world import World


def encode_segment(value: Json) -> str:
    return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")


async def check_tokens(world: World) -> None:
    actor, victim = world.take_character(), world.take_character()
    hello = await world.build_hello(actor)
    expired = await world.cluster.issue_token(actor, "--lifetime", "1s")
    header, _, signature = hello["token"].split(".")
    claims = encode_segment({"sub": victim, "principal": "player", "exp": 2**40})
    tokens = {
        "an empty token": "",
        "a truncated signature": hello["token"][:-4],
        "another character's id": f"{header}.{claims}.{signature}",
        "an unsigned token": f"{encode_segment({'alg': 'none', 'typ': 'JWT'})}.{claims}.",
        "a missing actor": await world.cluster.issue_token(MISSING_OBJECT_ID),
        "an expired token": expired,
    }
    await asyncio.sleep(1.1)
    for subject, token in tokens.items():
        answer = describe_answer(await world.send_first_frame(hello | {"token": token}))
        world.expect(subject, answer, "unauthorized")

    client = await world.connect_client(hello | {"actor": victim})
    world.expect("the actor comes from the token", client.sync["actor"], actor)
    other = await world.connect_client(await world.build_hello(victim))
    holdings = await other.get_holdings()
    action = {"kind": "pay", "to": actor, "amount": 5, "from": victim, "actor": victim}
    await client.run_action(action, actor=victim)
    world.expect("acting for another character", await other.get_holdings(), holdings)


async def check_frames(world: World) -> None:
    _, client = await world.connect_new_player()
    holdings = await client.get_holdings()
    loot = client.build_frame({"kind": "loot"})
    answer = describe_answer(await world.send_first_frame(loot))
    world.expect("an action before hello", answer, "unauthorized", "malformed")
    for fields in ({"session": "x" * 1000}, {"ack_seq": -1}, {"resume": "x"}, {"token": 7}):
        answer = describe_answer(await world.send_first_frame(client.hello | fields))
        world.expect(f"a hello with a bad {next(iter(fields))}", answer, "malformed")
    frames: dict[str, Json | str | bytes] = {
        "text that is not JSON": "{",
        "an array": "[]",
        "a binary frame": b"\xff\x00",
        "an unknown type": {"type": "teleport"},
        "a second hello": client.hello,
        "a gap in seq": loot | {"seq": 1000},
        "a negative seq": loot | {"seq": -1},
        "an overflowing seq": loot | {"seq": 2**64},
        "a future generation": loot | {"generation": 1000},
        "an oversized frame": json.dumps(loot | {"padding": "x" * 2_000_000}),
        "deep nesting": json.dumps(loot).replace('"loot"', f'"loot","x":{"[" * 9000}{"]" * 9000}'),
    }
    for subject, frame in frames.items():
        client = await world.connect_client(client.hello)
        await client.connection.send_frame(frame)
        world.expect(
            subject, describe_answer(await client.connection.wait_for_frame()), "malformed"
        )
    client = await world.connect_client(client.hello)
    world.expect("holdings after bad frames", await client.get_holdings(), holdings)


async def check_actions(world: World) -> None:
    (actor, client), (other_id, other) = [await world.connect_new_player() for _ in range(2)]
    holdings = [await client.get_holdings(), await other.get_holdings()]
    item, foreign_item = holdings[0][1][0], holdings[1][1][0]
    chest = list_object_ids(world.records, "chest")[0]
    twice, nothing = {"gold": 0, "items": [item, item]}, {"gold": 0, "items": []}
    amounts = [-1, 0, 1.5, "5", None, 2**63, 2**64 - 1, 2**64, 10**40]
    targets = [actor, MISSING_OBJECT_ID, str(2**64 - 1), str(2**64), "", "abc", "-1", None]
    actions: list[Any] = [
        *({"kind": "pay", "to": other_id, "amount": amount} for amount in amounts),
        *({"kind": "pay", "to": target, "amount": 5} for target in targets),
        *({"kind": "give", "to": target, "item": item} for target in targets),
        *({"kind": "steal", "from": target, "max_amount": 5} for target in targets),
        {"kind": "steal", "from": other_id, "max_amount": -5},
        {"kind": "give", "to": other_id, "item": foreign_item},
        {"kind": "deposit", "target": chest, **twice},
        {"kind": "deposit", "target": chest, "gold": 5, "items": [foreign_item]},
        {"kind": "deposit", "target": other_id, "gold": 5, "items": [item]},
        {"kind": "withdraw", "target": chest, "gold": 2**64 - 1, "items": []},
        {"kind": "withdraw", "target": chest, "gold": 5, "items": [foreign_item]},
        {"kind": "withdraw", "target": other_id, "gold": 5, "items": []},
        {"kind": "trade_offer", "to": other_id, "give": twice, "take": nothing},
        {"kind": "trade_offer", "to": other_id, "give": {"gold": -5}, "take": nothing},
        {"kind": "trade_offer", "to": actor, "give": {"gold": 5}, "take": nothing},
        {"kind": "trade_accept", "from": other_id, "offer": "1"},
        {"kind": "trade_cancel", "offer": "1"},
        {"kind": "buy", "shop": chest},
        {"kind": "sell", "shop": MISSING_OBJECT_ID},
        {"kind": "move", "x": 1e300, "y": 0},
        # Only an operator may send these two.
        {"kind": "migrate_object", "object": other_id, "shard": 0},
        {"kind": "rewrite", "fraction": 1, "over_s": 1, "size_factor": 1},
        {"kind": "pay"},
        {"kind": "teleport"},
        {},
    ]
    for action in actions:
        frame = await client.run_action(action)
        is_refused = frame.get("ok") is False and bool(frame["error"]["message"])
        world.expect(f"{action} fails with a message: {frame}", is_refused)
    observed = [await client.get_holdings(), await other.get_holdings()]
    world.expect("holdings after bad actions", observed, holdings)


async def expect_failure(cluster: Cluster, cause: str, *arguments: object) -> None:
    result = await cluster.try_command(*arguments)
    is_clear = result.exit_status != 0 and cause in result.stderr and not result.stdout
    subject = f"{arguments} fails and names {cause!r}: {result}"
    cluster.history.record_observation("interface", subject, is_clear)


async def check_commands(world: World) -> None:
    cluster, actor = world.cluster, world.take_character()
    generation = (await cluster.get_status())["generation"]
    for command in ("export", "verify", "restore"):
        await expect_failure(cluster, "987654", "snapshot", command, 987654)
    await expect_failure(cluster, "server-99", "node", "start", "server-99")
    await expect_failure(cluster, "server-99", "server", "drain", "server-99")
    await expect_failure(cluster, "store-0", "server", "drain", "store-0")
    await expect_failure(cluster, "machine-99", "machine", "remove", "machine-99")
    await expect_failure(cluster, "abc", "token", "--actor", "abc")
    await expect_failure(cluster, "quorum", "manager", "recover")
    for cause, object_id, server in [
        ("server-99", actor, "server-99"),
        (MISSING_OBJECT_ID, MISSING_OBJECT_ID, "server-0"),
    ]:
        await expect_failure(
            cluster, cause, "migrate", "--object", object_id, "--to-server", server
        )
    status = await cluster.get_status()
    observed = (status["state"], status["generation"])
    world.expect("the state after bad commands", observed, ("running", generation))


async def check_configuration(cluster: Cluster) -> None:
    await expect_failure(cluster, cluster.directory.name, "status")
    await expect_failure(cluster, "missing.toml", "up", "--detach", "--workload", "missing.toml")
    for cause, override in [
        ("no_such_key", "load.no_such_key=1"),
        ("no_such_key", "snapshot.no_such_key=1"),
        ("servers", "cluster.servers=0"),
        ("timeout_ms", "failure.timeout_ms=-5"),
        ("objects", "world.objects=many"),
        ("no-equals-sign", "no-equals-sign"),
    ]:
        options = ("--workload", WORKLOAD_PATH, "--set", override)
        await expect_failure(cluster, cause, "up", "--detach", *options)
    has_directory = cluster.directory.exists()
    cluster.history.record_observation("interface", "a refused `up`", has_directory, [False])
