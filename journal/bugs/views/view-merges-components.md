# A view merged two components

**Found by** an independent model tester of the game API and the clients.

**How it showed.** An object had `Level`, `guild::Level`, `Current<Level>` and `Maximum<Level>`. Its view had only the values of the second and
the fourth, under the names `Level` and `Level>`. Every SDK and the gateway's JSON group rows by that name.

**Cause.** A component's name was the text after the last `::` of its type.

**Fix.** A generic type has its whole name, as an event does. Shown components whose names would still be equal get their module paths.
Refusing them would have stopped games that never put both on one object. Only two types with one path panic at the start.

A difference replaces a row's whole JSON, so no removed field or earlier variant can stay.

**Test.** `no_two_components_share_a_name_in_a_view`.

**Cost.** Clients of such a game must read the new names.
