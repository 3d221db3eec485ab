# `transfers follow` moved its cursor past records that existed

**Found by** an independent model tester.

| How it showed | Cause | Fix |
|---|---|---|
| Two stores had expired records for space, and the third was down for 6 s. | One silent holder was tolerated below any store's expired epoch, and former holders were never waited for. | Only expiry by age applies to every store. Any other gap needs an answer from each store of the cluster. |
| All stores misread a file for some seconds after a restart. | They answered that they lacked its epochs. | A reply lists the epochs that unreadable files and damaged segments may have. |
| Standard output was a socket pair, and the consumer crashed before it read. | Only files and pipes were waited for. | It waits until `SIOCOUTQ` is 0, and checks that the peer has not discarded bytes. A network socket, which cannot show that, needs `--print-cursor`. |
| By reading: a cursor beyond the newest snapshot. | Nothing compared them. | The command fails. |

**Tests.** `a_reader_waits_for_the_stores_that_misread_the_missing_records`, `stores_that_have_left_their_group_keep_a_misread_log`, `a_reader_waits_for_a_stopped_store_although_the_others_have_expired_the_records`,
`bytes_in_a_socket_are_delivered_only_if_its_peer_reads_all`, `a_network_socket_is_refused`, and the end of `a_follower_misses_no_record_after_a_crash_and_reports_a_restore`.

**Cost.** At a gap that is not due to age, a follower stops until each machine that is down has been started or removed, and until each unreadable file has been read or deleted.
Replies have three more fields.
