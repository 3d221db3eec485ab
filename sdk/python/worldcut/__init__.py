"""The worldcut client SDK for asyncio."""

from ._client import Client, ClientError
from ._outcomes import ActionError, ActionResult, Outcome, OutcomeEvent, Status
from ._session import ActionHandle, Sync

__all__ = [
    "ActionError",
    "ActionHandle",
    "ActionResult",
    "Client",
    "ClientError",
    "Outcome",
    "OutcomeEvent",
    "Status",
    "Sync",
]
