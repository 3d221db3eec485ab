"""Checks results against the game's rules, and each character's holdings against the results."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from ..history import Json
from .report import Report
from .sessions import Action, get_start_epoch

BUY_PRICE = 10
# Only these failures are decided after an action's goods may have left its actor.
REFUND_CODES = {"not_found", "overloaded", "offer_not_found"}
# The players send only well-formed actions, and the reference game has no faulty handler.
ENGINE_FAULT_CODES = {
    "internal",
    "unreadable",
    "unsupported",
    "invalid_action",
    "forbidden",
    "quarantined",
}


@dataclass
class Change:
    """What one action adds to (`sign` 1) or takes from (`sign` -1) one object, in one step."""

    owner: str
    sign: int
    gold: int = 0
    items: list[str] = field(default_factory=list)


def list_transfer(source: str, target: str, goods: Json) -> list[Change]:
    """An empty id stands for anything that is not a character."""
    gold, items = goods.get("gold", 0), goods.get("items", [])
    return [Change(source, -1, gold, items), Change(target, 1, gold, items)]


def list_changes(actor: str, request: Json, value: Json) -> list[Change]:
    """Returns the effect of a successful action. Escrow counts as its owner's."""
    match request["kind"]:
        case "pay":
            return list_transfer(actor, request["to"], {"gold": request["amount"]})
        case "give":
            return list_transfer(actor, request["to"], {"items": [request["item"]]})
        case "steal":
            return list_transfer(request["from"], actor, {"gold": value["amount"]})
        case "trade_accept":
            paid = list_transfer(actor, request["from"], value["paid"])
            return paid + list_transfer(request["from"], actor, value["received"])
        case "buy" | "sell":
            sign = 1 if request["kind"] == "buy" else -1
            return [Change(actor, -sign, value["price"]), Change(actor, sign, 0, [value["item"]])]
        case "deposit":
            return list_transfer(actor, "", request)
        case "withdraw":
            return list_transfer("", actor, request)
        case "loot":
            return list_transfer("", actor, value)
        case "consume":
            return list_transfer(actor, "", value)
        case _:
            return []


def list_refunded_changes(action: Action, offers: dict[str, Action]) -> list[Change]:
    """Returns what a failed action may have taken from its actor until the refusal arrived."""
    request = action.request
    if action.result and action.result["error"]["code"] not in REFUND_CODES:
        return []
    match request["kind"]:
        case "pay" | "give" | "deposit":
            return list_changes(action.actor, request, {})[:1]
        case "buy":
            return [Change(action.actor, -1, BUY_PRICE)]
        case "sell":
            return [Change(action.actor, -1, 0, [request["item"]])]
        case "trade_accept" if request["offer"] in offers:
            return list_transfer(action.actor, "", offers[request["offer"]].request["take"])
        case _:
            return []


def get_value(action: Action) -> Json | None:
    """Returns the value of an action that has durably succeeded."""
    if action.outcome == "durable" and action.result and action.result["ok"]:
        return action.result["value"] or {}
    return None


def get_earliest_epoch(action: Action) -> int:
    """Returns an epoch before which the action has no effect, also if that one is restored."""
    if action.outcome == "durable" and action.result:
        return get_start_epoch(action, action.result)
    return action.seen_epoch


def index_offers(actions: list[Action]) -> dict[str, Action]:
    values = ((action, get_value(action)) for action in actions)
    return {value["offer"]: action for action, value in values if value and "offer" in value}


def check_results(actions: list[Action], report: Report) -> None:
    offers = index_offers(actions)
    # An offer that a restore interrupted may have been accepted before its own `durable` arrived.
    unsettled = [action for action in actions if action.outcome in ("open", "unknown")]
    unsettled_ids = {id_ for action in unsettled for _, id_ in list_new_ids(action)}
    closed: set[tuple[int, str]] = set()
    for action in actions:
        if (value := get_value(action)) is None:
            continue
        request, subject = action.request, f"{action} with the value {value}"
        report.counts[f"successful {request['kind']}"] += 1
        if request["kind"] == "pay":
            report.require(value["amount"] == request["amount"], "P5", f"{subject} is partial")
        elif request["kind"] == "steal":
            is_in_range = 0 <= value["amount"] <= request["max_amount"]
            report.require(is_in_range, "P5", f"{subject} is out of range")
        elif request["kind"] in ("trade_accept", "trade_cancel"):
            key = (action.branch, request["offer"])
            report.require(key not in closed, "P5", f"{subject} closes its offer a second time")
            closed.add(key)
            if request["offer"] not in unsettled_ids:
                is_match = matches_offer(action, value, offers.get(request["offer"]))
                report.require(is_match, "P5", f"{subject} matches no durable offer")
    check_id_reuse(actions, report)


def check_failures(actions: list[Action], character_ids: set[str], report: Report) -> None:
    """A character is never destroyed, so it must be found wherever it has migrated to."""
    for action in actions:
        target = action.request.get("to") or action.request.get("from")
        for code in (result["error"]["code"] for result in action.results if not result["ok"]):
            report.counts[f"failures with {code}"] += 1
            is_misrouted = code == "not_found" and target in character_ids
            is_wrong = is_misrouted or code in ENGINE_FAULT_CODES
            report.require(not is_wrong, "P6", f"{action} failed with {code}")


def matches_offer(action: Action, value: Json, offer: Action | None) -> bool:
    if offer is None:
        return False
    terms = offer.request
    if action.request["kind"] == "trade_cancel":
        return (action.actor, value) == (offer.actor, terms["give"])
    observed = (action.actor, action.request["from"], value["paid"], value["received"])
    return observed == (terms["to"], offer.actor, terms["take"], terms["give"])


def list_new_ids(action: Action) -> Iterator[tuple[str, str]]:
    for value in (result["value"] for result in action.results if result["ok"]):
        if action.request["kind"] == "loot":
            yield from (("item", item) for item in value["items"])
        elif action.request["kind"] == "trade_offer":
            yield "offer", value["offer"]


def check_id_reuse(actions: list[Action], report: Report) -> None:
    creators: dict[tuple[str, str], Action] = {}
    for action in actions:
        for key in list_new_ids(action):
            first = creators.setdefault(key, action)
            report.require(first is action, "P5", f"{first} and {action} both created {key}")


@dataclass
class Holdings:
    """What one character can hold in a snapshot."""

    # The least gold. Bit `n` of `gold_offsets` says whether `n` more is possible too.
    gold: int = 0
    gold_offsets: int = 1
    items: Counter[str] = field(default_factory=Counter)
    optional_items: set[str] = field(default_factory=set)
    is_known: bool = True

    def apply_change(self, change: Change) -> None:
        self.gold += change.sign * change.gold
        self.items.update(dict.fromkeys(change.items, change.sign))

    def allow_change(self, change: Change) -> None:
        self.gold += min(0, change.sign * change.gold)
        self.gold_offsets |= self.gold_offsets << change.gold
        self.optional_items.update(change.items)

    def find_mismatch(self, record: Json) -> str | None:
        offset = record["gold"] - self.gold
        if offset < 0 or not self.gold_offsets >> offset & 1:
            most = self.gold + self.gold_offsets.bit_length() - 1
            return f"{record['gold']} gold, which no outcome from {self.gold} to {most} gives"
        excess: Counter[str] = Counter(record["items"])
        excess.subtract(self.items)
        wrong = {item: n for item, n in excess.items() if n and item not in self.optional_items}
        return f"these excess counts of items: {wrong}" if wrong else None


class HoldingsModel:
    """Predicts the characters of successive snapshots from those of `origin` and the actions since.

    An action whose durable result has an epoch up to a snapshot's id must be in it whole. A lost
    one, one whose `start_epoch` is later, or one sent after its client saw a later epoch, must be
    absent. Of any other, each step may be present or not.
    """

    def __init__(self, origin: dict[str, Json], actions: list[Action]) -> None:
        self._offers = index_offers(actions)
        self._character_ids = list(origin)
        self._settled: dict[str, Holdings] = defaultdict(Holdings)
        for id_, record in origin.items():
            self._settled[id_].apply_change(Change(id_, 1, record["gold"], record["items"]))
        kept = (action for action in actions if action.outcome != "lost")
        self._future = deque(sorted(kept, key=get_earliest_epoch))
        self._pending: list[Action] = []

    def check_snapshot(self, snapshot_id: int, characters: dict[str, Json], report: Report) -> None:
        """Must be called with ascending ids."""
        self._settle_actions(snapshot_id)
        expected = self._allow_pending_actions()
        for id_ in self._character_ids:
            subject = f"character {id_} in snapshot {snapshot_id}"
            if report.require(id_ in characters, "P3", f"{subject} is missing"):
                mismatch = expected[id_].is_known and expected[id_].find_mismatch(characters[id_])
                report.require(not mismatch, "P5", f"{subject} has {mismatch}")
                report.counts["holdings compared"] += expected[id_].is_known

    def _settle_actions(self, snapshot_id: int) -> None:
        while self._future and get_earliest_epoch(self._future[0]) <= snapshot_id:
            self._pending.append(self._future.popleft())
        candidates, self._pending = self._pending, []
        for action in candidates:
            result = action.result if action.outcome == "durable" else None
            if not result or result["epoch"] > snapshot_id:
                self._pending.append(action)
            elif (value := get_value(action)) is not None:
                for change in list_changes(action.actor, action.request, value):
                    self._settled[change.owner].apply_change(change)

    def _allow_pending_actions(self) -> dict[str, Holdings]:
        expected: dict[str, Holdings] = defaultdict(Holdings)
        for id_, settled in self._settled.items():
            expected[id_] = Holdings(gold=settled.gold, items=settled.items)
        for action in self._pending:
            request, value = action.request, get_value(action)
            if action.outcome != "durable":
                for id_ in (action.actor, request.get("to", ""), request.get("from", "")):
                    expected[id_].is_known = False
            elif value is None:
                for change in list_refunded_changes(action, self._offers):
                    expected[change.owner].allow_change(change)
            else:
                for change in list_changes(action.actor, request, value):
                    expected[change.owner].allow_change(change)
        return expected
