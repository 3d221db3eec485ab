# A split hid neighbors in a game without views

**Found by** an independent model tester of the game API.

**How it showed.** `find_nearby` found 19 players before `zone split`, and only those of its own cell after it.

**Cause.** Only views exchanged mirrors.

**Fix.** In a game without views, the shards of a split zone exchange mirrors among themselves. Refusing such splits was
the alternative, but would have left a game that allows them with the same wrong answer.

**Test.** `a_split_hides_no_neighbor_in_a_game_without_views`.

**Cost.** A split zone's changes are mirrored ten times a second, also if the game never searches.
