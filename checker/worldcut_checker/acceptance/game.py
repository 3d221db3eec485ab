"""Every action of the reference game, with only the fields that the interface names."""

from ..client import describe_answer
from ..cluster import list_object_ids
from .world import World


async def check_transfers(world: World) -> None:
    gold_amounts = [record["gold"] for record in world.records if record.get("kind") == "character"]
    world.expect("every character starts with 1,000 gold", min(gold_amounts) >= 1000)
    (_, payer), (payee_id, payee) = [await world.connect_new_player() for _ in range(2)]
    payer_gold, payer_items = await payer.get_holdings()
    payee_gold, payee_items = await payee.get_holdings()
    world.expect("pay", await payer.get_value("pay", to=payee_id, amount=10), {"amount": 10})
    await payer.get_value("give", to=payee_id, item=payer_items[0])
    expected = (payee_gold + 10, sorted([*payee_items, payer_items[0]]))
    world.expect("the payee's holdings", await payee.get_holdings(), expected)
    stolen = (await payer.get_value("steal", from_=payee_id, max_amount=10**9))["amount"]
    world.expect("the victim's gold", (await payee.get_holdings())[0], payee_gold + 10 - stolen)
    expected = (payer_gold - 10 + stolen, payer_items[1:])
    world.expect("the payer's holdings", await payer.get_holdings(), expected)


async def check_trades(world: World) -> None:
    (seller_id, seller), (buyer_id, buyer), (_, stranger) = [
        await world.connect_new_player() for _ in range(3)
    ]
    gold, items = await seller.get_holdings()
    buyer_gold, buyer_items = await buyer.get_holdings()
    give = {"gold": 5, "items": items[:1]}

    too_much = {"gold": buyer_gold + 1, "items": []}
    offer = (await seller.get_value("trade_offer", to=buyer_id, give=give, take=too_much))["offer"]
    record = await world.find_object(seller_id)
    world.expect("an export has escrow", (record["gold"], sorted(record["items"])), (gold, items))
    accept = {"kind": "trade_accept", "from": seller_id, "offer": offer}
    answer = describe_answer(await buyer.run_action(accept))
    world.expect("accepting without the price", answer, "insufficient_funds")
    await seller.get_value("trade_cancel", offer=offer)
    world.expect("holdings after a cancellation", await seller.get_holdings(), (gold, items))

    take = {"gold": 7, "items": buyer_items[:1]}
    offer = (await seller.get_value("trade_offer", to=buyer_id, give=give, take=take))["offer"]
    accept["offer"] = offer
    answers = [(await client.run_action(accept))["ok"] for client in (stranger, buyer, buyer)]
    world.expect("only the recipient accepts, and only once", answers, [False, True, False])
    expected = (gold + 2, sorted(items[1:] + buyer_items[:1]))
    world.expect("the seller's holdings", await seller.get_holdings(), expected)
    expected = (buyer_gold - 2, sorted(buyer_items[1:] + items[:1]))
    world.expect("the buyer's holdings", await buyer.get_holdings(), expected)


async def check_shops_and_containers(world: World) -> None:
    _, client = await world.connect_new_player()
    gold, items = await client.get_holdings()
    for kind in ("chest", "bank_account"):
        goods = {"target": list_object_ids(world.records, kind)[-1], "gold": 3, "items": items[:1]}
        await client.get_value("deposit", **goods)
        world.expect(f"deposit in a {kind}", await client.get_holdings(), (gold - 3, items[1:]))
        await client.get_value("withdraw", **goods)
        world.expect(f"withdrawal from a {kind}", await client.get_holdings(), (gold, items))
    shop = {"shop": list_object_ids(world.records, "shop")[-1]}
    for kind, fields, change in [("buy", shop, 1), ("sell", shop, 0), ("loot", {}, 1)]:
        await client.get_value(kind, **fields)
        item_count = len((await client.get_holdings())[1])
        world.expect(f"items after {kind}", item_count, len(items) + change)
    await client.get_value("consume")
    world.expect("items after consume", len((await client.get_holdings())[1]), len(items))


async def check_move(world: World) -> None:
    actor, client = await world.connect_new_player()
    holdings = await client.get_holdings()
    servers = set()
    for distance in (10, 250, 777, 1234.5):
        await client.get_value("move", x=distance, y=distance * 2)
        servers.add((await world.find_object(actor))["server"])
    world.expect("`move` migrates a character", len(servers) > 1)
    world.expect("holdings after migrations", await client.get_holdings(), holdings)
    update = await client.connection.wait_for_frame("update")
    world.expect("a player gets updates", update["type"], "update")
