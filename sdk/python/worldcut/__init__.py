"""The worldcut client SDK for asyncio."""

from ._client import Client, ClientError
from ._session import ActionError, ActionHandle, ActionResult, Outcome, Status, Sync

__all__ = [
    "ActionError",
    "ActionHandle",
    "ActionResult",
    "Client",
    "ClientError",
    "Outcome",
    "Status",
    "Sync",
]
