# Voters gathered on one machine or in one rack

**Found by** independent model testers of the managers, and of the customer's racks.

**How it showed.** A cluster that had grown from two machines to four kept two voters on one. After an outage of one of three racks, another kept three
of five. The loss of that machine or rack then blocked the cluster, and `status` had not warned.

**Cause.** The leader added managers only up to a count, promoted only into vacancies, and chose by index.

**Fix.** Promotions and demotions go by the other voters on the same machine, and then in the same rack (`consensus/voters.rs`). A standby that would share
less than a voter is promoted first, and the surplus voter demoted afterwards, so the live voters never get fewer. By default a machine gets no second
vote from three voters up. Managers are counted by machine, and one is added if it spreads the voters over more racks.

With racks of three, one and one machines, five voters cannot survive the large rack, and three cannot start cold without one. The count stays at five;
`manager.voter_count = 3` chooses the other.

**Tests.** `the_voters_of_a_grown_cluster_move_to_a_machine_each`, `racks_that_were_added_later_get_voters`, `a_rack_that_returns_gets_its_vote_back`,
`a_vacancy_gives_no_machine_half_of_the_votes`.

**Cost.** A grown cluster runs up to a few more managers, and has one voter more than its count for a moment. No rollback.
