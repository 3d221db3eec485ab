"""Runs the Python SDK under the conformance suite; see ../harness.py."""

import asyncio
import itertools
import json
import sys

from worldcut import ActionHandle, ActionResult, Client, ClientError


def report(event: str, **fields: object) -> None:
    print(json.dumps({"event": event, **fields}), flush=True)


def describe_result(result: ActionResult | None) -> object:
    return result and {"value": result.value, "error": result.error and result.error.code}


async def follow_action(action_id: int, handle: ActionHandle) -> None:
    report("result", id=action_id, result=describe_result(await handle.wait_for_result()))
    outcome = await handle.wait_for_outcome()
    report("outcome", id=action_id, status=outcome.status, result=describe_result(outcome.result))


async def report_closure(client: Client) -> None:
    report("closed", code=(await client.wait_closed()).code)


async def main() -> None:
    client = Client(
        **json.loads(sys.argv[1]),
        on_sync=lambda sync: report("sync", generation=sync.generation, restored=sync.restored),
        on_update=lambda update: report("update", update=update),
    )
    async with asyncio.TaskGroup() as tasks:
        try:
            async with client:
                tasks.create_task(report_closure(client))
                action_ids = itertools.count()
                while line := await asyncio.to_thread(sys.stdin.readline):
                    handle = client.submit(json.loads(line))
                    tasks.create_task(follow_action(next(action_ids), handle))
        except ClientError as error:
            report("closed", code=error.code)


asyncio.run(main())
