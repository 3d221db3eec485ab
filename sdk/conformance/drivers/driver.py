"""Runs the Python SDK under the conformance suite; see ../harness.py."""

import asyncio
import itertools
import json
import sys
from typing import Any

from worldcut import (
    ActionHandle,
    ActionResult,
    Changes,
    Client,
    ClientError,
    OutcomeEvent,
    Subscription,
    Sync,
)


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


def subscribe(client: Client, line_id: int, options: dict[str, Any]) -> Subscription:
    def report_changes(changes: Changes) -> None:
        removed, error = list(map(str, changes.removed)), changes.error and changes.error.code
        fields = vars(changes) | {"removed": removed, "error": error}
        report("changes", id=line_id, all_rows=subscription.rows, **fields)

    options["object_id"] = options.pop("object", None)
    subscription = client.subscribe(on_changes=report_changes, **options)
    return subscription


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
                subscriptions = {}
                while line := await asyncio.to_thread(sys.stdin.readline):
                    action_id = next(action_ids)
                    command, _, argument = line.partition(" ")
                    if command == "forget":
                        client.forget_outcomes_before(int(argument))
                    elif command == "input":
                        number = client.send_input(json.loads(argument))
                        report("input", id=action_id, number=number)
                    elif command == "subscribe":
                        subscription = subscribe(client, action_id, json.loads(argument))
                        subscriptions[action_id] = subscription
                    elif command == "unsubscribe":
                        subscriptions[int(argument)].close()
                    elif line.strip() != "reread":
                        handle = client.submit(json.loads(line))
                        tasks.create_task(follow_action(action_id, handle))
                    else:
                        status = (await handle.wait_for_outcome()).status
                        has_result = await handle.wait_for_result() is not None
                        report("reread", status=status, has_result=has_result)
        except ClientError as error:
            report("closed", code=error.code, retry_after_ms=error.retry_after_ms)


asyncio.run(main())
