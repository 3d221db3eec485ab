"""The worldcut client SDK for asyncio."""

from ._client import Client, ClientError
from ._outcomes import ActionError, ActionResult, Outcome, OutcomeEvent, Status
from ._session import ActionHandle, Sync
from ._subscriptions import Changes, Subscription

__all__ = [
    "ActionError",
    "ActionHandle",
    "ActionResult",
    "Changes",
    "Client",
    "ClientError",
    "Outcome",
    "OutcomeEvent",
    "Status",
    "Subscription",
    "Sync",
]
