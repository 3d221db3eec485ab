"""Runs the Python SDK under the conformance suite; see ../harness.py."""

import asyncio
import itertools
import json
import sys

from worldcut import ActionHandle, ActionResult, Client, ClientError, OutcomeEvent, Sync


def report(event: str, **fields: object) -> None:
    # Only the encoder gets a higher limit, so that the SDK runs with the default.
    recursion_limit = sys.getrecursionlimit()
    sys.setrecursionlimit(5 * recursion_limit)
    print(json.dumps({"event": event, **fields}), flush=True)
    sys.setrecursionlimit(recursion_limit)


def describe_result(result: ActionResult | None) -> object:
    return result and {"value": result.value, "error": result.error and result.error.code}


async def follow_action(action_id: int, handle: ActionHandle) -> None:
    provisional = describe_result(await handle.wait_for_result())
    report("result", id=action_id, action_id=handle.id, result=provisional)
    outcome = await handle.wait_for_outcome()
    report("outcome", id=action_id, status=outcome.status, result=describe_result(outcome.result))
    if result := outcome.result:
        value_error = result.value_error and result.value_error.code
        report("details", id=action_id, start_epoch=result.start_epoch, value_error=value_error)


def report_outcome(event: OutcomeEvent) -> None:
    fields = {"status": event.outcome.status, "result": describe_result(event.outcome.result)}
    report("stream", action_id=event.action_id, restored=event.restored, **fields)


def report_sync(sync: Sync) -> None:
    if sync.history_lost:
        report("history_lost")
    report("sync", generation=sync.generation, restored=sync.restored)


async def report_closure(client: Client) -> None:
    report("closed", code=(await client.wait_closed()).code)


async def main() -> None:
    client = Client(
        **json.loads(sys.argv[1]),
        on_outcome=report_outcome,
        on_sync=report_sync,
        on_update=lambda update: report("update", update=update),
    )
    async with asyncio.TaskGroup() as tasks:
        try:
            async with client:
                tasks.create_task(report_closure(client))
                action_ids = itertools.count()
                while line := await asyncio.to_thread(sys.stdin.readline):
                    action_id = next(action_ids)
                    if line.startswith("forget "):
                        client.forget_outcomes_before(int(line.split()[1]))
                    elif line.strip() != "reread":
                        handle = client.submit(json.loads(line))
                        tasks.create_task(follow_action(action_id, handle))
                    else:
                        status = (await handle.wait_for_outcome()).status
                        has_result = await handle.wait_for_result() is not None
                        report("reread", status=status, has_result=has_result)
        except ClientError as error:
            report("closed", code=error.code)


asyncio.run(main())
